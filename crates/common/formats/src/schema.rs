//! What a type looks like to serde, and the text in which that is kept.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use twinsite_protocol::types::version::Version;

/// A struct's fields or an enum's variants, in order.
pub(crate) type Members = Vec<(String, Shape)>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Shape {
    Bool,
    U8,
    U16,
    U32,
    U64,
    I32,
    I64,
    F32,
    F64,
    Text,
    Bytes,
    Option(Box<Shape>),
    /// A map is a list of pairs.
    List(Box<Shape>),
    /// A field that the compact encoding lacks.
    Since20(Box<Shape>),
    /// One that version 20 lacks in the tagged encoding too.
    Since21(Box<Shape>),
    Struct(Members),
    Enum(Members),
    #[serde(untagged)]
    Tuple(Vec<Shape>),
    /// A key of [`Schema::types`].
    #[serde(untagged)]
    Named(String),
}

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub(crate) struct Schema {
    pub(crate) root: Shape,
    /// Different types of one name are told apart by trailing apostrophes.
    pub(crate) types: BTreeMap<String, Shape>,
}

impl Schema {
    pub(crate) fn parse(text: &str) -> Schema {
        serde_json::from_str(text).expect("a recorded schema is valid")
    }

    /// What the compact encoding has of it.
    pub(crate) fn compact(&self) -> Schema {
        self.with_fields_of(Version::SAFEGUARDS)
    }

    /// Leaves out the fields that later versions have added.
    pub(crate) fn with_fields_of(&self, version: Version) -> Schema {
        let types = self.types.iter().map(|(name, it)| (name.clone(), it.with_fields_of(version)));
        Schema { root: self.root.with_fields_of(version), types: types.collect() }
    }

    /// An option whose value may look like `None` in the tagged encoding, if there is any.
    pub(crate) fn ambiguous_option(&self) -> Option<&Shape> {
        let mut shapes = Vec::from_iter(self.types.values().chain([&self.root]));
        while let Some(shape) = shapes.pop() {
            match shape {
                Shape::Option(some) if self.may_be_nil(some) => return Some(shape),
                Shape::Option(it) | Shape::List(it) | Shape::Since20(it) | Shape::Since21(it) => {
                    shapes.push(it)
                }
                Shape::Struct(all) | Shape::Enum(all) => shapes.extend(all.iter().map(|it| &it.1)),
                Shape::Tuple(all) => shapes.extend(all),
                _ => {}
            }
        }
        None
    }

    fn may_be_nil(&self, shape: &Shape) -> bool {
        match shape {
            Shape::Named(name) => self.may_be_nil(&self.types[name]),
            Shape::Tuple(items) => items.is_empty(),
            other => matches!(other, Shape::Option(_)),
        }
    }

    /// JSON with one field or variant to a line, and a blank line after each type, so that changes
    /// to different ones merge.
    pub(crate) fn text(&self) -> String {
        let entry = |(name, shape): (_, &Shape)| format!("{}: {}", json(name), shape.text());
        let types = Vec::from_iter(self.types.iter().map(entry)).join(",\n\n");
        let root = json(&self.root);
        format!("{{\"root\": {root}, \"types\": {{\n\n{types}\n\n}}}}\n")
    }
}

impl Shape {
    fn with_fields_of(&self, version: Version) -> Shape {
        let is_kept = |shape: &Shape| match shape {
            Shape::Since20(_) => version >= Version::TAGGED,
            Shape::Since21(_) => version >= Version::FACTS,
            _ => true,
        };
        let held_back = |shape: &Shape| shape.with_fields_of(version);
        let members = |all: &Members| {
            let kept = all.iter().filter(|(_, shape)| is_kept(shape));
            Members::from_iter(kept.map(|(name, shape)| (name.clone(), held_back(shape))))
        };
        match self {
            Shape::Option(inner) => Shape::Option(held_back(inner).into()),
            Shape::List(item) => Shape::List(held_back(item).into()),
            Shape::Since20(inner) => Shape::Since20(held_back(inner).into()),
            Shape::Struct(fields) if members(fields).is_empty() => Shape::Tuple(Vec::new()),
            Shape::Struct(fields) => Shape::Struct(members(fields)),
            Shape::Enum(variants) => Shape::Enum(members(variants)),
            Shape::Tuple(items) => {
                let mut kept = Vec::from_iter(items.iter().filter(|it| is_kept(it)).map(held_back));
                if kept.len() == 1 { kept.remove(0) } else { Shape::Tuple(kept) }
            }
            other => other.clone(),
        }
    }

    fn text(&self) -> String {
        let (kind, members) = match self {
            Shape::Struct(fields) => ("struct", fields),
            Shape::Enum(variants) => ("enum", variants),
            _ => return json(self),
        };
        let lines = Vec::from_iter(members.iter().map(json)).join(",\n  ");
        format!("{{\"{kind}\": [\n  {lines}\n]}}")
    }
}

fn json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("a schema is plain data")
}
