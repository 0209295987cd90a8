//! What a type looks like to serde, and the text in which that is kept.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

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
