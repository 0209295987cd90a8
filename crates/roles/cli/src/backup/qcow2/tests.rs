use super::*;
use crate::backup::chain;

#[test]
fn a_flipped_bit_is_noticed_in_every_byte() {
    let folder = tempfile::tempdir().unwrap();
    let (path, backing) = (folder.path().join("v.qcow2"), Some("../1/v.qcow2"));
    let mut writer = Writer::open(&path, Extent::empty(8 << 20)).unwrap();
    writer.add(4096, Some(&[7; 4096])).unwrap();
    writer.add(5 << 20, None).unwrap();
    let extent = writer.finish(backing, false).unwrap();
    let file = File::options().read(true).write(true).open(&path).unwrap();
    let check = || {
        check_layout(&file, extent, backing, false)?;
        let mut reader = Reader::open(chain::open(&path)?, extent)?;
        while reader.peek()?.is_some() {
            reader.read(&mut [0; 4096])?;
        }
        anyhow::Ok(())
    };
    for (at, byte) in (0..).zip(std::fs::read(&path).unwrap()) {
        for bit in [0x01, 0x10, 0x80] {
            file.write_all_at(&[byte ^ bit], at).unwrap();
            assert!(check().is_err(), "bit {bit:#x} of byte {at}");
        }
        file.write_all_at(&[byte], at).unwrap();
    }
    check().unwrap();
}
