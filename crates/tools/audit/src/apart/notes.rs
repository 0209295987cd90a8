//! What was owed when, written down by whoever staged the faults.

use std::ops::Range;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::ValueEnum;

use crate::history::{AcceptedLoss, Duty, GroupId, History, Outage, Rule, Site, Time};

pub const FORMAT: &str = "\
A file of lines `FROM TO WHAT...`, with times as `date +%s.%N` prints them. # begins a comment.
Each WHAT holds for every group, or with @GROUP after it for that one.
  serves, serves=SITE       every volume takes writes, with no stall over 10 s
  no-errors, no-split       no request fails; status says in-sync
  one-winner, exposed       at most one site serves; status owns up to what is at risk
  isolated=SITE             it acknowledges no write
  fenced=SITE               it answers nothing but errors
  gateway-down=SITE         excuses late answers and broken connections
  diverged                  a promotion at TO gave up what was acknowledged since FROM";

/// Adds `notes`, in [`FORMAT`], to `history`.
pub fn apply(notes: &str, history: &mut History) -> Result<()> {
    let began = history.run.context("this history does not say when it began")?.began;
    for line in notes.lines() {
        apply_line(line, began, history).with_context(|| format!("in the note `{line}`"))?;
    }
    Ok(())
}

fn apply_line(line: &str, began: SystemTime, history: &mut History) -> Result<()> {
    let words: Vec<_> = line.split_whitespace().take_while(|word| !word.starts_with('#')).collect();
    let [from, to, whats @ ..] = &words[..] else {
        ensure!(words.is_empty(), "expected FROM TO WHAT");
        return Ok(());
    };
    let time = |text: &str| -> Result<Time> {
        let time = SystemTime::UNIX_EPOCH + Duration::try_from_secs_f64(text.parse()?)?;
        time.duration_since(began).ok().context("that is before the record began")
    };
    let during = time(from)?..time(to)?;
    // A duty for which nothing was recorded could not fail.
    let is_excuse = !whats.is_empty() && whats.iter().all(|what| what.starts_with("gateway-down="));
    let tried =
        is_excuse || history.ops.iter().any(|op| op.start < during.end && during.start < op.end);
    ensure!(during.start < during.end && tried, "no request was under way in that time");
    whats.iter().try_for_each(|what| apply_one(what, &during, history))
}

fn apply_one(what: &str, during: &Range<Time>, history: &mut History) -> Result<()> {
    let (what, only) = what.split_once('@').map_or((what, None), |(x, y)| (x, Some(y)));
    let (what, site) = what.split_once('=').map_or((what, None), |(x, y)| (x, Some(y)));
    let site =
        site.map(|site| Site::from_str(site, false).map_err(|why| anyhow!(why))).transpose()?;
    let named = |group: &GroupId| only.is_none_or(|name| history.groups[group.0].name == name);
    let groups: Vec<_> = (0..history.groups.len()).map(GroupId).filter(named).collect();
    ensure!(!groups.is_empty(), "the history has no such group");
    let rule = match (what, site) {
        ("serves", site) => Rule::Serves(site),
        ("no-errors", None) => Rule::NoErrors,
        ("no-split", None) => Rule::NoSplit,
        ("one-winner", None) => Rule::OneWinner,
        ("exposed", None) => Rule::Exposed,
        ("isolated", Some(site)) => Rule::Isolated(site),
        ("fenced", Some(site)) => Rule::Fenced(site),
        ("gateway-down", Some(site)) => {
            history.outages.push(Outage { site, during: during.clone() });
            return Ok(());
        }
        ("diverged", None) => {
            let loss = |group| AcceptedLoss { group, during: during.clone() };
            history.accepted_losses.extend(groups.into_iter().map(loss));
            return Ok(());
        }
        _ => bail!("{what} is unknown, or its =SITE is missing or out of place"),
    };
    let duty = |group| Duty { group, during: during.clone(), rule };
    history.duties.extend(groups.into_iter().map(duty));
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::{Promise, check};
    use crate::history::{Action, Op, Outcome, Run, Value, VolumeId};

    /// It began at 100, and site a acknowledged a write to group g from 102 to 103.
    fn history() -> History {
        let began = SystemTime::UNIX_EPOCH + Time::from_secs(100);
        let mut history = History { run: Some(Run { id: 1, began }), ..History::default() };
        history.add_group("g".into(), vec!["v".into()], 8);
        history.add_group("h".into(), vec!["w".into()], 8);
        history.ops.push(Op {
            site: Site::A,
            guest: None,
            paths: None,
            volume: VolumeId(0),
            sectors: 0..8,
            action: Action::Write(Value::Zeros),
            start: Time::from_secs(2),
            end: Time::from_secs(3),
            outcome: Outcome::Done,
        });
        history
    }

    fn broken(notes: &str) -> Result<Vec<Promise>> {
        let mut history = history();
        apply(notes, &mut history)?;
        Ok(check(&history).violations.iter().map(|violation| violation.promise).collect())
    }

    #[test]
    fn notes_become_duties() {
        assert_eq!(
            broken("# a cut\n101 104.5 one-winner isolated=a").unwrap(),
            [Promise::Isolation]
        );
        assert_eq!(broken("101 104.5 isolated=b isolated=a@h # neither").unwrap(), []);
        assert_eq!(broken("101 114 serves@g").unwrap(), [Promise::ShortStall]);
    }

    #[test]
    fn only_an_excuse_may_fall_between_requests() {
        assert!(broken("104 105 gateway-down=a").is_ok());
        assert!(broken("104 105 gateway-down=a serves").is_err() && broken("104 105").is_err());
    }

    #[test]
    fn a_note_that_could_check_nothing_is_refused() {
        for note in ["1 4 serves", "104 105 serves", "101 104 fenced", "101 104 serves@x", "101"] {
            assert!(broken(note).is_err(), "{note}");
        }
    }
}
