//! A host repeats a write that has landed, just as a host at the other site, which has seen that, overwrites it.

use twinsite_protocol::types::extent::Extent;
use twinsite_protocol::types::outcome::Outcome;

use super::*;
use crate::agenda::us;

const BURIED: &str = "a write has gone beneath a repeat";

/// Its reply is left unread. Returns its connection.
fn begin(run: &mut Run, process: usize, write: usize) -> usize {
    let id = run.open_connections(|it| it == process)[0];
    run.processes[process].to_resend = vec![write];
    run.send(id);
    id
}

fn new_write(run: &mut Run, process: usize, sector: u64) -> usize {
    run.writes.push(Write { process, sector, has_landed: false, is_overwritten: false });
    run.writes.len() - 1
}

/// The write that a sector has.
fn read(run: &mut Run, id: usize, sector: u64) -> usize {
    let request = HostRequest::Read(Extent { offset: sector * SECTOR, len: SECTOR });
    let input = Input::Request(ConnectionId(id as u64), Tag(1 << 32 | sector), request);
    run.world.tell(gateway_of(run.connections[id].process), input);
    let end = run.world.now + ms(1000);
    loop {
        if let (_, HostEffect::Done { result: Ok(Outcome::Read(pieces)), .. }) =
            next_effect(&mut run.world, end).expect("the read is answered")
            && let Content::Data(data) = &pieces[0].content
        {
            return u64::from_le_bytes(*data.first_chunk().expect("it has a sector")) as usize;
        }
    }
}

fn run(seed: u64) -> Verdict {
    let mut run = Run::new(seed);
    (0..2).for_each(|process| run.connect(process));
    run.run_for(ms(2000))?;
    for sector in 0..100 {
        let (repeater, rival) = (sector as usize % 2, 1 - sector as usize % 2);
        let first = new_write(&mut run, repeater, sector);
        let id = begin(&mut run, repeater, first);
        run.run_for(ms(300))?;
        assert!(run.writes[first].has_landed, "seed {seed}: a write has failed with no fault");
        run.lose(id);
        run.connect(repeater);
        run.run_for(ms(300))?;
        // The first write of a connection takes longer.
        let other = new_write(&mut run, repeater, SECTORS - 1);
        begin(&mut run, repeater, other);
        run.run_for(ms(300))?;

        let later = new_write(&mut run, rival, sector);
        let id = begin(&mut run, rival, later);
        let lead = run.world.rng.spread(us(1)..=ms(2));
        run.run_for(lead)?;
        begin(&mut run, repeater, first);
        run.run_for(ms(300))?;
        assert!(run.writes[later].has_landed, "seed {seed}: the later write has failed");
        if read(&mut run, id, sector) != later {
            return Err(BURIED);
        }
    }
    Ok(())
}

#[test]
fn no_write_goes_beneath_a_repeat() {
    (0..4).for_each(|seed| assert_eq!(run(seed), Ok(()), "seed {seed}"));
}

#[test]
#[cfg(debug_assertions)]
fn a_repeat_that_covers_a_write_is_caught() {
    twinsite_protocol::mutants::plant(Some(twinsite_protocol::mutants::Mutant::CoverByRepeat));
    assert_eq!((0..4).find_map(|seed| run(seed).err()), Some(BURIED));
}
