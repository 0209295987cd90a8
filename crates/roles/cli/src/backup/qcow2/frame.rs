//! The header and the reference counts of an image.

use super::Extent;

const HEADER_LEN: u32 = 104;
const BACKING_FORMAT_EXTENSION: u32 = 0xe279_2aca;
const BACKING_NAME_AT: usize = 128;
/// QEMU knows no such method of encryption, and so refuses the image instead of reading noise.
const ENCRYPTION_METHOD: u32 = 0x7477;

pub(super) struct Frame<'a> {
    /// The image up to its last table or data, where the reference counts begin.
    pub extent: Extent,
    pub backing: Option<&'a str>,
    pub is_encrypted: bool,
}

impl Frame<'_> {
    /// The clusters that the table of reference counts takes, and those that the counts take.
    fn counts(&self) -> (u64, u64) {
        let cluster = self.extent.cluster();
        let mut sizes = (1..u64::MAX).map(|blocks| ((8 * blocks).div_ceil(cluster), blocks));
        let is_enough = |(table, blocks): &(u64, u64)| {
            blocks * cluster / 2 >= self.extent.file_bytes / cluster + table + blocks
        };
        sizes.find(is_enough).expect("they count themselves too")
    }

    /// The length of the finished image.
    pub(super) fn file_bytes(&self) -> u64 {
        let (table, blocks) = self.counts();
        self.extent.file_bytes + (table + blocks) * self.extent.cluster()
    }

    /// Each of its clusters, with its place in the file. The header comes last.
    pub(super) fn clusters(&self) -> impl Iterator<Item = (u64, Vec<u8>)> {
        let (cluster, start, end) =
            (self.extent.cluster(), self.extent.file_bytes, self.file_bytes());
        let (table_clusters, blocks) = self.counts();
        let place = move |block: u64| start + (table_clusters + block) * cluster;
        let table = (0..table_clusters).map(move |index| {
            let listed = (index * cluster / 8..blocks).take(cluster as usize / 8);
            (start + index * cluster, listed.flat_map(|it| place(it).to_be_bytes()).collect())
        });
        let counts = (0..blocks).map(move |block| {
            let counted = (end / cluster - block * cluster / 2).min(cluster / 2);
            (place(block), 1_u16.to_be_bytes().repeat(counted as usize))
        });
        table.chain(counts).chain([(0, self.header(table_clusters))]).map(move |(at, mut bytes)| {
            bytes.resize(cluster as usize, 0);
            (at, bytes)
        })
    }

    fn header(&self, table_clusters: u64) -> Vec<u8> {
        let mut header = vec![0; BACKING_NAME_AT];
        let mut put = |at: usize, field: &[u8]| header[at..][..field.len()].copy_from_slice(field);
        put(0, b"QFI\xfb\0\0\0\x03");
        put(20, &self.extent.cluster().ilog2().to_be_bytes());
        put(24, &self.extent.size_bytes.to_be_bytes());
        put(36, &(self.extent.tables() as u32).to_be_bytes());
        put(40, &self.extent.cluster().to_be_bytes());
        put(48, &self.extent.file_bytes.to_be_bytes());
        put(56, &(table_clusters as u32).to_be_bytes());
        put(96, &u16::BITS.ilog2().to_be_bytes());
        put(100, &HEADER_LEN.to_be_bytes());
        if self.is_encrypted {
            put(32, &ENCRYPTION_METHOD.to_be_bytes());
        }
        if let Some(name) = self.backing {
            put(8, &(BACKING_NAME_AT as u64).to_be_bytes());
            put(16, &(name.len() as u32).to_be_bytes());
            put(104, &BACKING_FORMAT_EXTENSION.to_be_bytes());
            put(108, b"\0\0\0\x05qcow2");
            header.extend(name.bytes());
        }
        header
    }
}
