//! Rewrites a release's bytes as today's.

use std::sync::OnceLock;

use postcard::Error::{DeserializeBadEncoding, DeserializeBadEnum};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use twinsite_protocol::util::codec;

use crate::schema::{Schema, Shape};
use crate::trace::trace_compact;

/// One change to a type of a release, which applies wherever that type occurs. Each names the type
/// as the release's schema does. `Outer > Type` names it only where it lies directly in `Outer`.
#[derive(Clone, Copy)]
pub struct Conversion {
    name: &'static str,
    edit: Edit,
}

#[derive(Clone, Copy)]
pub(crate) enum Edit {
    NewField { encode: fn() -> postcard::Result<Vec<u8>>, schema: fn() -> Schema },
    DroppedField(&'static str),
    Replaced { rewrite: fn(&[u8]) -> postcard::Result<Vec<u8>>, schemas: fn() -> [Schema; 2] },
}

impl Conversion {
    /// The struct has a further field at its end, which starts as `T::default()`.
    pub const fn new_field<T>(name: &'static str) -> Conversion
    where
        T: Default + Serialize + DeserializeOwned,
    {
        let encode = || postcard::to_stdvec(&T::default());
        Conversion { name, edit: Edit::NewField { encode, schema: trace_compact::<T> } }
    }

    pub const fn dropped_field(name: &'static str, field: &'static str) -> Conversion {
        Conversion { name, edit: Edit::DroppedField(field) }
    }

    /// Any other change. `Old` is a frozen copy of the type. All other conversions come first, so
    /// its fields have today's types, and it leaves out those that are dropped.
    pub const fn of<Old, New>(name: &'static str) -> Conversion
    where
        Old: DeserializeOwned,
        New: From<Old> + Serialize + DeserializeOwned,
    {
        let edit = Edit::Replaced {
            rewrite: |old| postcard::to_stdvec(&New::from(codec::from_bytes::<Old>(old)?)),
            schemas: || [trace_compact::<Old>(), trace_compact::<New>()],
        };
        Conversion { name, edit }
    }
}

/// The edits to the type `name`, where it lies directly in `outer`.
pub(crate) fn edits(conversions: &[Conversion], outer: &str, name: &str) -> Vec<Edit> {
    let applies = |it: &&Conversion| {
        it.name
            .strip_suffix(name)
            .is_some_and(|it| it.is_empty() || it.strip_suffix(" > ") == Some(outer))
    };
    conversions.iter().filter(applies).map(|it| it.edit).collect()
}

pub(crate) fn is_dropped(edits: &[Edit], field: &str) -> bool {
    edits.iter().any(|edit| matches!(edit, Edit::DroppedField(it) if *it == field))
}

/// Rewrites what a release stored as today's type would.
pub struct Upgrade {
    pub(crate) released: Released,
    pub(crate) conversions: &'static [Conversion],
    schema: OnceLock<Schema>,
}

/// The schema of something that a release stored.
#[derive(Clone, Copy)]
pub struct Released {
    pub(crate) name: &'static str,
    pub(crate) text: &'static str,
}

/// The bytes that have yet to be read, and those that have been written.
struct Rewriter<'a> {
    old: &'a [u8],
    new: Vec<u8>,
}

impl Upgrade {
    /// [`Upgrade::pin`] checks that `conversions` cover every change.
    pub const fn new(released: Released, conversions: &'static [Conversion]) -> Upgrade {
        Upgrade { released, conversions, schema: OnceLock::new() }
    }

    /// Today's encoding of the value that the release encoded as `old`.
    pub fn rewrite(&self, old: &[u8]) -> postcard::Result<Vec<u8>> {
        let mut bytes = Rewriter { old, new: Vec::with_capacity(old.len()) };
        self.walk("", &self.schema().root, &mut bytes)?;
        if bytes.old.is_empty() { Ok(bytes.new) } else { Err(DeserializeBadEncoding) }
    }

    fn schema(&self) -> &Schema {
        self.schema.get_or_init(|| Schema::parse(self.released.text))
    }

    fn walk(&self, outer: &str, shape: &Shape, bytes: &mut Rewriter) -> postcard::Result<()> {
        match shape {
            Shape::Bool | Shape::U8 => bytes.copy::<u8>().map(drop),
            Shape::U16 | Shape::U32 | Shape::U64 => bytes.copy::<u64>().map(drop),
            Shape::I32 | Shape::I64 => bytes.copy::<i64>().map(drop),
            Shape::F32 => bytes.copy::<f32>().map(drop),
            Shape::F64 => bytes.copy::<f64>().map(drop),
            Shape::Text | Shape::Bytes => bytes.copy::<&[u8]>().map(drop),
            Shape::Option(inner) => match bytes.copy()? {
                true => self.walk(outer, inner, bytes),
                false => Ok(()),
            },
            Shape::List(item) => {
                (0..bytes.copy::<u32>()?).try_for_each(|_| self.walk(outer, item, bytes))
            }
            Shape::Tuple(items) => items.iter().try_for_each(|it| self.walk(outer, it, bytes)),
            Shape::Struct(fields) => {
                fields.iter().try_for_each(|(_, it)| self.walk(outer, it, bytes))
            }
            Shape::Enum(variants) => {
                let (_, variant) =
                    variants.get(bytes.copy::<usize>()?).ok_or(DeserializeBadEnum)?;
                self.walk(outer, variant, bytes)
            }
            Shape::Since20(_) | Shape::Since21(_) => Ok(()),
            Shape::Named(name) => self.convert(outer, name, bytes),
        }
    }

    fn convert(&self, outer: &str, name: &str, bytes: &mut Rewriter) -> postcard::Result<()> {
        let (start, edits) = (bytes.new.len(), edits(self.conversions, outer, name));
        match &self.schema().types[name] {
            Shape::Struct(fields) => {
                for (field, shape) in fields {
                    let before = bytes.new.len();
                    self.walk(name, shape, bytes)?;
                    if is_dropped(&edits, field) {
                        bytes.new.truncate(before);
                    }
                }
            }
            other => self.walk(name, other, bytes)?,
        }
        for edit in edits {
            let more = match edit {
                Edit::NewField { encode, .. } => encode()?,
                Edit::Replaced { rewrite, .. } => rewrite(&bytes.new.split_off(start))?,
                Edit::DroppedField(_) => continue,
            };
            bytes.new.extend(more);
        }
        Ok(())
    }
}

impl<'a> Rewriter<'a> {
    fn copy<T: Deserialize<'a>>(&mut self) -> postcard::Result<T> {
        let (value, rest) = postcard::take_from_bytes(self.old)?;
        self.new.extend_from_slice(&self.old[..self.old.len() - rest.len()]);
        self.old = rest;
        Ok(value)
    }
}
