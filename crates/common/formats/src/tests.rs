use std::collections::BTreeMap;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use twinsite_protocol::types::version::{ADDITIONS, Version};
use twinsite_protocol::util::codec;

use crate::schema::{Schema, Shape};
use crate::trace::trace;
use crate::{Conversion, Released, Upgrade, pin};

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum Outer<T> {
    Nothing,
    Plain { flag: bool, byte: u8, signed: i64, ratio: f64, text: String },
    Nested(Option<Box<Inner<T>>>, u32),
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum Inner<T> {
    First,
    Second(BTreeMap<u16, T>),
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Old {
    start: u64,
    len: u64,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Swapped {
    len: u64,
    start: u64,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Renamed {
    offset: u64,
    len: u64,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Longer {
    start: u64,
    len: u64,
    end: u64,
}

impl From<Old> for Longer {
    fn from(Old { start, len }: Old) -> Longer {
        Longer { start, len, end: start + len }
    }
}

const CONVERSIONS: &[Conversion] = &[Conversion::of::<Old, Longer>("Old")];

fn values<T: From<Old>>() -> Vec<Outer<T>> {
    let map = (300..303).map(|key| (key, Old { start: key.into(), len: 1 << 40 }.into()));
    vec![
        Outer::Nested(Some(Inner::Second(map.collect()).into()), 7),
        Outer::Plain { flag: true, byte: 200, signed: -1 << 50, ratio: 0.1, text: "é".into() },
        Outer::Nested(None, u32::MAX),
        Outer::Nothing,
    ]
}

fn upgrade<T: DeserializeOwned>(conversions: &'static [Conversion]) -> Upgrade {
    Upgrade::new(Released { name: "", text: trace::<T>().text().leak() }, conversions)
}

fn reads<A: DeserializeOwned, B: DeserializeOwned>(with: &[Conversion]) -> Result<(), String> {
    pin::reads(&trace::<Outer<A>>(), &trace::<Outer<B>>(), with)
}

#[test]
fn a_schema_comes_back_from_its_text() {
    let schema = trace::<Vec<Outer<Old>>>();
    assert_eq!(Schema::parse(&schema.text()), schema);
}

#[test]
fn a_type_is_converted_inside_containers_that_nobody_has_frozen() {
    let upgrade = upgrade::<Vec<Outer<Old>>>(CONVERSIONS);
    let old = postcard::to_stdvec(&values::<Old>()).unwrap();
    assert_eq!(codec::from_bytes(&upgrade.rewrite(&old).unwrap()), Ok(values::<Longer>()));
    assert!((0..old.len()).all(|len| upgrade.rewrite(&old[..len]).is_err()));
    assert!(upgrade.rewrite(&[old, vec![0]].concat()).is_err());
}

#[test]
fn a_change_of_bytes_is_found_in_the_last_variant_of_an_inner_enum() {
    let place = "Outer > Nested > Inner > Second > Old";
    assert_eq!(reads::<Old, Longer>(&[]), Err(format!("{place} > has changed")));
    assert_eq!(reads::<Old, Swapped>(&[]), Err(format!("{place} > start > has moved")));
    assert!(reads::<u8, u16>(&[]).is_err());
}

#[test]
fn a_new_name_or_a_new_last_variant_needs_no_conversion() {
    #[derive(Deserialize)]
    enum Shorter {
        First,
    }
    assert_eq!(reads::<Old, Renamed>(&[]), Ok(()));
    assert_eq!(reads::<Shorter, Inner<u8>>(&[]), Ok(()));
    assert!(reads::<Inner<u8>, Shorter>(&[]).is_err());
}

#[test]
fn a_conversion_must_fit_at_both_ends() {
    assert_eq!(reads::<Old, Longer>(CONVERSIONS), Ok(()));
    assert!(reads::<Old, Renamed>(CONVERSIONS).unwrap_err().contains("the conversion's result"));
    let thawed = [Conversion::of::<Longer, Longer>("Old")];
    assert!(reads::<Old, Longer>(&thawed).unwrap_err().contains("the frozen copy"));
}

#[test]
#[should_panic(expected = "what 0.3 stored as node-record would be misread")]
fn a_stored_type_is_held_to_the_release() {
    crate::pin_stored::<Old>("node-record");
}

#[test]
fn a_released_version_allows_only_variants_at_the_end_that_are_listed_as_later() {
    macro_rules! schema {
        ($($variants:tt)*) => {{
            #[derive(Deserialize)]
            #[expect(dead_code)]
            enum Toy { $($variants)* }
            trace::<Vec<Toy>>()
        }};
    }
    let runs = |current, listed| {
        let additions = [(Version(listed), "Toy", "New")];
        pin::runs_beside(&schema!(Old(u32)), Version(20), &current, &additions).is_ok()
    };
    assert!(runs(schema!(Old(u32), New(bool)), 21));
    assert!(!runs(schema!(Old(u32), New(bool)), 20));
    assert!(!runs(schema!(Old(u32), Unlisted), 21));
    assert!(!runs(schema!(New(u32), Old(u32)), 21));
    assert!(!runs(schema!(Old(u32, bool)), 21));
    assert!(!runs(schema!(Old(u64)), 21));
}

#[test]
fn a_new_field_runs_beside_version_19_only_if_it_is_marked() {
    use twinsite_protocol::util::since_20;
    macro_rules! schema {
        ($($variants:tt)*) => {{
            #[derive(Deserialize)]
            #[allow(dead_code)]
            enum Toy { $($variants)* }
            trace::<Toy>()
        }};
    }
    let released = schema!(Seat { id: u32 }, Pair(u8), Bare);
    let marked = schema!(
        Seat { #[serde(with = "since_20")] owner: Option<u64>, id: u32 },
        Pair(u8, #[serde(with = "since_20")] bool),
        Bare { #[serde(with = "since_20")] why: String }
    );
    let unmarked = schema!(Seat { id: u32, owner: Option<u64> }, Pair(u8), Bare);
    let runs =
        |current, version| pin::runs_beside(&released, Version(version), current, &[]).is_ok();
    assert_eq!([runs(&marked, 19), runs(&marked, 20), runs(&unmarked, 19)], [true, false, false]);
    assert!(marked.ambiguous_option().is_none());
    assert!(schema!(Seat(Vec<Option<Option<u8>>>)).ambiguous_option().is_some());
}

#[test]
fn a_release_has_frozen_its_formats() {
    let is_released = !include_str!("../../../../CHANGELOG.md").contains("\n## Unreleased");
    let is_frozen = pin::path(&Version::NEWEST.to_string(), "wire").exists();
    assert!(is_frozen || !is_released, "run `scripts/pin-formats --release`");
}

#[test]
fn every_addition_names_a_pinned_variant_and_a_known_version() {
    let files = pin::path("current", "wire").parent().unwrap().read_dir().unwrap();
    let schemas =
        files.map(|it| Schema::parse(&std::fs::read_to_string(it.unwrap().path()).unwrap()));
    let types = Vec::from_iter(schemas.flat_map(|it| it.types));
    for (version, of, variant) in ADDITIONS {
        assert!(Version::FIRST < *version && *version <= Version::NEWEST, "{of}::{variant}");
        let has = |shape: &Shape| matches!(shape, Shape::Enum(all) if all.iter().any(|it| it.0 == *variant));
        let is_pinned =
            types.iter().any(|(name, shape)| name.trim_matches('\'') == *of && has(shape));
        assert!(is_pinned, "no schema has {of}::{variant}");
    }
}

#[test]
fn fields_are_dropped_and_added_before_the_type_around_them_is_converted() {
    #[derive(Deserialize)]
    struct Edited {
        len: u64,
        flag: bool,
    }
    #[derive(Deserialize)]
    struct Around<T>(T);
    impl From<Around<Edited>> for String {
        fn from(Around(Edited { len, flag }): Around<Edited>) -> String {
            format!("{len} {flag}")
        }
    }
    const EDITS: &[Conversion] = &[
        Conversion::dropped_field("Old", "start"),
        Conversion::new_field::<bool>("Old"),
        Conversion::of::<Around<Edited>, String>("Around"),
    ];
    assert_eq!(upgrade::<Around<Old>>(EDITS).rewrite(&[5, 7]).unwrap(), b"\x077 false");
    assert_eq!(reads::<Around<Old>, String>(EDITS), Ok(()));
    assert!(reads::<Around<Old>, String>(&EDITS[1..]).is_err());
    assert!(reads::<Old, Edited>(&[EDITS[0], Conversion::new_field::<u64>("Old")]).is_err());
}

/// With this, a schema pins bytes.
#[test]
fn the_bytes_of_each_shape_never_change() {
    let plain = (true, 200u8, 300u16, 300u32, 300u64, -2i32, -2i64, 1f32, 1f64, "a");
    let bytes = b"\x01\xc8\xac\x02\xac\x02\xac\x02\x03\x03\0\0\x80\x3f\0\0\0\0\0\0\xf0\x3f\x01a";
    assert_eq!(postcard::to_stdvec(&plain).unwrap(), bytes);
    let map = Inner::Second([(9, Old { start: 8, len: 7 })].into());
    let nested = vec![Outer::Nested(Some(map.into()), 6), Outer::Nested(None, 5)];
    assert_eq!(postcard::to_stdvec(&nested).unwrap(), [2, 2, 1, 1, 1, 9, 8, 7, 6, 2, 0, 5]);
}

#[test]
fn a_conversion_can_be_kept_to_one_outer_type() {
    const INNER: &[Conversion] = &[Conversion::of::<Old, Longer>("Inner > Old")];
    let rewritten = upgrade::<(Old, Inner<Old>)>(INNER).rewrite(&[2, 3, 1, 1, 0, 4, 5]);
    assert_eq!(rewritten.unwrap(), [2, 3, 1, 1, 0, 4, 5, 9]);
    let [old, new] = [trace::<(Old, Inner<Old>)>(), trace::<(Old, Inner<Longer>)>()];
    assert_eq!(pin::reads(&old, &new, INNER), Ok(()));
    assert!(pin::reads(&old, &new, CONVERSIONS).is_err());
}
