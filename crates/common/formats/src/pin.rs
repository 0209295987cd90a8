//! For tests: compares a type's schema with the recorded one, and with the last release's.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::{env, fs};

use serde::Serialize;
use serde::de::DeserializeOwned;
use twinsite_protocol::types::version::{ADDITIONS, Addition, Version};
use twinsite_protocol::util::codec::{self, Codec};

use crate::schema::{Members, Schema, Shape};
use crate::trace::{trace, trace_with};
use crate::upgrade::{Conversion, Edit, Upgrade, edits, is_dropped};

const RELEASE: &str = "0.3";
const SWITCH: &str = "UPDATE_FORMATS";

/// Pins a type that is stored. Whatever the release stored under `name` must mean the
/// same to it.
pub fn pin_stored<T: Serialize + DeserializeOwned>(name: &str) {
    pin_converted::<T>(name, &[]);
}

impl Upgrade {
    /// Like [`pin_stored`], for the type that is decoded from what this rewrites.
    pub fn pin<T: Serialize + DeserializeOwned>(&self) {
        pin_converted::<T>(self.released.name, self.conversions);
    }
}

fn pin_converted<T: Serialize + DeserializeOwned>(name: &str, conversions: &[Conversion]) {
    let current = trace_with(survives_both_codecs::<T>);
    if let Some(Err(change)) =
        read(RELEASE, name).map(|old| reads(&old, &current.compact(), conversions))
    {
        panic!(
            "what {RELEASE} stored as {name} would be misread: {change}.\nUndo the change, or list \
             a `Conversion` for it. See docs/dev/formats.md."
        );
    }
    pin_bytes(name, &current);
}

/// Pins a type that is stored as JSON, where names matter too. Only the fixtures show that it reads
/// the release's.
pub fn pin_json<T: DeserializeOwned>(name: &str) {
    pin(name, &trace::<T>());
}

/// Pins a message.
pub fn pin_message<T: Serialize + DeserializeOwned>(name: &str) {
    pin_bytes(name, &trace_with(survives_both_codecs::<T>));
}

fn survives_both_codecs<T: Serialize + DeserializeOwned>(value: T) {
    for codec in [Codec::Compact, Codec::Tagged] {
        let decoded = codec::from_bytes::<T>(&codec.encode(&value));
        let is_same = decoded.is_ok_and(|it| codec::to_vec(&it) == codec::to_vec(&value));
        assert!(is_same, "a {} does not survive {codec:?}", std::any::type_name::<T>());
    }
}

/// Pins a type that the codecs encode, and holds it to each version that has been released.
fn pin_bytes(name: &str, current: &Schema) {
    if let Some(option) = current.ambiguous_option() {
        panic!("{name} has {option:?}, whose `Some` may be read as `None`. Use an enum.");
    }
    for version in (Version::FIRST.0..=Version::NEWEST.0).map(Version) {
        if let Some(released) = read(&version.to_string(), name)
            && let Err(change) = runs_beside(&released, version, current, ADDITIONS)
        {
            panic!(
                "{name} would not run beside version {version}: {change}.\nMark a new field \
                 `since_21`, or list a new variant at the end of an enum in `ADDITIONS`. See \
                 docs/dev/formats.md."
            );
        }
    }
    pin(name, current);
}

/// Whether `current` has the same bytes as `released` had at `version`, but for later `additions`.
pub(crate) fn runs_beside(
    released: &Schema,
    version: Version,
    current: &Schema,
    additions: &[Addition],
) -> Result<(), String> {
    let current = &current.with_fields_of(version);
    let mut held_back = current.clone();
    for (name, shape) in &mut held_back.types {
        let later = additions.iter().filter(|it| it.0 > version && it.1 == name.trim_matches('\''));
        if let Shape::Enum(variants) = shape {
            variants.retain(|(variant, _)| later.clone().all(|it| it.2 != variant));
        }
    }
    reads(released, current, &[]).and(reads(&held_back, released, &[]))
}

fn pin(name: &str, current: &Schema) {
    if env::var_os(SWITCH).is_some() {
        fs::write(path("current", name), current.text()).expect("the schemas can be written");
    }
    let recorded = read("current", name);
    if recorded.as_ref() != Some(current) {
        let (old, new) = (recorded.map(|it| it.types).unwrap_or_default(), &current.types);
        let changed = old.keys().chain(new.keys()).filter(|it| old.get(*it) != new.get(*it));
        panic!(
            "the format of {name} has changed, in {:?}.\nIf that is meant, follow docs/dev/formats.md, \
             and record it with\n    scripts/pin-formats",
            BTreeSet::from_iter(changed),
        );
    }
}

pub(crate) fn path(folder: &str, name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("schemas/{folder}/{name}.json"))
}

fn read(folder: &str, name: &str) -> Option<Schema> {
    let path = Some(path(folder, name)).filter(|it| it.exists())?;
    Some(Schema::parse(&fs::read_to_string(path).expect("the schemas can be read")))
}

/// Whether every value of `old`, once converted, has the same bytes in `new`. If not, says where.
pub(crate) fn reads(old: &Schema, new: &Schema, conversions: &[Conversion]) -> Result<(), String> {
    Comparison { old, new, conversions, outer: "" }.shapes(&old.root, &new.root)
}

fn option_as_enum(some: &Shape) -> Shape {
    Shape::Enum(vec![("None".into(), Shape::Tuple(Vec::new())), ("Some".into(), some.clone())])
}

struct Comparison<'a> {
    old: &'a Schema,
    new: &'a Schema,
    conversions: &'a [Conversion],
    /// The type of `old` in which the compared shapes lie.
    outer: &'a str,
}

impl Comparison<'_> {
    fn shapes(&self, old: &Shape, new: &Shape) -> Result<(), String> {
        use Shape::{Enum, List, Named, Option, Since20, Since21, Struct, Tuple};
        match (old, new) {
            (Named(name), _) => self.named(name, new).map_err(|it| format!("{name} > {it}")),
            (_, Named(name)) => self.shapes(old, &self.new.types[name]),
            (Option(old), Option(new))
            | (List(old), List(new))
            | (Since20(old), Since20(new))
            | (Since21(old), Since21(new)) => self.shapes(old, new),
            (Tuple(old), Tuple(new)) if old.len() == new.len() => {
                old.iter().zip(new).try_for_each(|(old, new)| self.shapes(old, new))
            }
            (Struct(old), Struct(new)) if old.len() == new.len() => self.members(old, new),
            (Enum(old), Enum(new)) if old.len() <= new.len() => self.members(old, new),
            // An option has the bytes of an enum of two variants.
            (Option(some), Enum(_)) => self.shapes(&option_as_enum(some), new),
            (Enum(_), Option(some)) => self.shapes(old, &option_as_enum(some)),
            // Both are varints.
            (Shape::U32, Shape::U64) => Ok(()),
            _ if old == new => Ok(()),
            _ => Err("has changed".into()),
        }
    }

    /// A member may be renamed, but not moved.
    fn members(&self, old: &Members, new: &Members) -> Result<(), String> {
        old.iter().zip(new).try_for_each(|((name, old), (new_name, shape))| {
            if name != new_name && new.iter().any(|(other, _)| other == name) {
                return Err(format!("{name} > has moved"));
            }
            self.shapes(old, shape).map_err(|change| format!("{name} > {change}"))
        })
    }

    fn named(&self, name: &str, new: &Shape) -> Result<(), String> {
        let edits = edits(self.conversions, self.outer, name);
        let inside = Comparison { outer: name, ..*self };
        let Some(Edit::Replaced { schemas, .. }) = edits.last() else {
            return inside.edited(&edits, new);
        };
        let [frozen, result] = &schemas();
        let before = Comparison { new: frozen, ..inside };
        before.edited(&edits, &frozen.root).map_err(|it| format!("(the frozen copy) {it}"))?;
        self.produced(result, new).map_err(|it| format!("(the conversion's result) {it}"))
    }

    /// Compares the type `outer` once it has lost its dropped fields and gained its new ones.
    fn edited(&self, edits: &[Edit], new: &Shape) -> Result<(), String> {
        match (&self.old.types[self.outer], new) {
            (Shape::Struct(_), Shape::Named(new)) => self.edited(edits, &self.new.types[new]),
            (Shape::Struct(old), Shape::Struct(new)) => {
                let mut kept = old.clone();
                kept.retain(|(field, _)| !is_dropped(edits, field));
                let added = edits.iter().filter_map(|edit| match edit {
                    Edit::NewField { schema, .. } => Some(schema()),
                    _ => None,
                });
                let added = Vec::from_iter(added);
                if kept.len() + added.len() != new.len() {
                    return Err("has changed".into());
                }
                self.members(&kept, new)?;
                added.iter().zip(&new[kept.len()..]).try_for_each(|(added, (field, shape))| {
                    self.produced(added, shape).map_err(|it| format!("{field} > {it}"))
                })
            }
            (old, _) => self.shapes(old, new),
        }
    }

    /// Compares what a conversion writes.
    fn produced(&self, result: &Schema, new: &Shape) -> Result<(), String> {
        Comparison { old: result, conversions: &[], ..*self }.shapes(&result.root, new)
    }
}
