//! P3: each sector is one linearizable register, whichever site it is read from.

use twinsite_protocol::types::extent::{Content, Piece};
use twinsite_protocol::types::outcome::Outcome;

use super::{Verdict, require, unless};
use crate::agenda::Time;
use crate::evidence::{Evidence, Request, Verb, sector};

pub(crate) fn on_outcome(
    evidence: &mut Evidence,
    request: &Request,
    outcome: &Outcome,
    now: Time,
) -> Verdict {
    match (request.verb, outcome) {
        (Verb::Write | Verb::Zero, Outcome::Written) => Ok(()),
        (Verb::Read, Outcome::Read(pieces)) => {
            let end = pieces.iter().try_fold(request.extent.offset, |offset, piece| {
                (piece.offset == offset).then(|| piece.extent().end())
            });
            require!(
                end == Some(request.extent.end()),
                "P3 malformed answer",
                "{request}: {pieces:?}"
            );
            pieces.iter().try_for_each(|piece| observe(evidence, request, piece, now))
        }
        // To call a range a hole is to say that it reads as zeros.
        (Verb::Map, Outcome::Map(runs)) => {
            let mut offset = request.extent.offset;
            for run in runs {
                let len = run.len.min(request.extent.end() - offset);
                if run.hole {
                    observe(
                        evidence,
                        request,
                        &Piece { offset, content: Content::Zero(len) },
                        now,
                    )?;
                }
                offset += len;
            }
            Ok(())
        }
        _ => unless("P3 malformed answer", Some(format!("{request}: {outcome:?}"))),
    }
}

fn observe(evidence: &mut Evidence, read: &Request, piece: &Piece, now: Time) -> Verdict {
    if evidence.spans_promotion(read) {
        return Ok(());
    }
    let registers = &mut evidence.history.volume_mut(read.address.volume).registers;
    let anomaly = sector::values(piece).find_map(|(sector, value)| {
        let anomaly = registers[sector].read(value, read.issued, now).err()?;
        Some(format!("{read} found {value:?} in sector {sector}: {anomaly:?}"))
    });
    unless("P3 wrong read", anomaly)
}
