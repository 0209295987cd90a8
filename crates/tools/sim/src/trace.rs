//! The story of one run, a line for each event: `SECONDS TOPIC WHAT`.

use std::fmt::{Arguments, Write};

use crate::agenda::Time;

/// Adds a line to a world's trace. It costs nothing when the trace is off.
macro_rules! trace {
    ($world:expr, $topic:literal, $($what:tt)*) => {
        if $world.trace.is_on() {
            $world.trace.add($world.now, $topic, format_args!($($what)*));
        }
    };
}
pub(crate) use trace;

pub(crate) struct Trace(Option<String>);

impl Trace {
    pub(crate) fn new(on: bool) -> Trace {
        Trace(on.then(String::new))
    }

    pub(crate) fn is_on(&self) -> bool {
        self.0.is_some()
    }

    pub(crate) fn add(&mut self, now: Time, topic: &str, what: Arguments<'_>) {
        if let Some(text) = &mut self.0 {
            let what = shorten(&what.to_string());
            writeln!(text, "{:10.6} {topic:<7} {what}", now.as_secs_f64()).expect("it is a string");
        }
    }

    pub(crate) fn take(&mut self) -> String {
        self.0.take().unwrap_or_default()
    }
}

/// Patterns in derived `Debug` output, and what to write instead. Each `#` stands for a word.
const SHORTHAND: &[(&str, &str)] = &[
    ("Placement { shard: ShardIndex(#), site: A, node: NodeId(#) }", "s#:n#a"),
    ("Placement { shard: ShardIndex(#), site: B, node: NodeId(#) }", "s#:n#b"),
    ("Term { counter: #, witness: WitnessId(#), nonce: # }", "t#w#"),
    ("Timeline { promotions: #, term: # }", "timeline#"),
    ("ConfigId { timeline: #, term: #, epoch: # }", "#.#.e#"),
    ("Extent { offset: #, len: # }", "#+#"),
    ("Piece { offset: #, content: #(#) }", "#+#(#)"),
    ("NodeId(#)", "n#"),
    ("GatewayId(#)", "g#"),
    ("WitnessId(#)", "w#"),
    ("GroupId(#)", "G#"),
    ("VolumeId(#)", "V#"),
    ("ShardIndex(#)", "s#"),
    ("Instant(#)", "@#"),
    ("WallTime(#)", "wall#"),
    ("Exposure { writes: #, bytes: # }", "#w/#B"),
];

pub(crate) fn shorten(line: &str) -> String {
    SHORTHAND.iter().fold(line.to_owned(), |line, (long, short)| replace_all(&line, long, short))
}

fn replace_all(mut rest: &str, long: &str, short: &str) -> String {
    let opening = long.split('#').next().unwrap_or(long);
    let mut out = String::new();
    while let Some(start) = rest.find(opening) {
        out += &rest[..start];
        rest = &rest[start..];
        let (replacement, after) =
            replace(rest, long, short).unwrap_or((opening.into(), &rest[opening.len()..]));
        out += &replacement;
        rest = after;
    }
    out + rest
}

/// If `text` begins with `long`, gives `short` with the words filled in, and what follows.
fn replace<'a>(text: &'a str, long: &str, short: &str) -> Option<(String, &'a str)> {
    let mut literals = long.split('#');
    let mut rest = text.strip_prefix(literals.next()?)?;
    let mut filled = short.to_owned();
    for literal in literals {
        let (word, after) = rest.split_at(rest.find(|c: char| !c.is_alphanumeric() && c != '.')?);
        filled = filled.replacen('#', word, 1);
        rest = after.strip_prefix(literal)?;
    }
    Some((filled, rest))
}

#[cfg(test)]
mod tests {
    use twinsite_protocol::types::config::ConfigId;
    use twinsite_protocol::types::ids::NodeId;

    #[test]
    fn names_are_shortened() {
        let line = format!("{:?} Placement {{ x }}", (ConfigId::default(), NodeId(3)));
        assert_eq!(super::shorten(&line), "(timeline0.t0w0.e0, n3) Placement { x }");
    }
}
