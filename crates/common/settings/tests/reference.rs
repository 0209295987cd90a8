//! `docs/settings.md` is generated from the types' comments. Run this with `UPDATE_SETTINGS=1` to write it.

use syn::{Attribute, Expr, ExprLit, Field, GenericArgument, Item, Lit, Meta, PathArguments, Type};

const PAGE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../docs/settings.md");
const HEAD: &str = "# Settings\n\nEach process reads one TOML file, and refuses a setting that it does not \
    know. [Deploying](deploying.md) has examples. This page is generated from the code.\n";
const SECTIONS: [(&str, &str); 9] = [
    ("NodeSettings", "Node"),
    ("GatewaySettings", "Gateway"),
    ("WitnessSettings", "Witness"),
    ("ManagerSettings", "Manager"),
    ("LocalApi", "The manager's `local`"),
    ("EtcdSettings", "The manager's `etcd`"),
    ("Joining", "The manager's `joining`"),
    ("NodeEntry", "Each of `nodes`"),
    ("WitnessEntry", "Each of `witnesses`"),
];

/// The comment, without its links and what it says to developers of measurements.
fn meaning(attributes: &[Attribute]) -> String {
    let line = |it: &Attribute| match &it.meta.require_name_value().ok()?.value {
        Expr::Lit(ExprLit { lit: Lit::Str(text), .. }) => Some(text.value()),
        _ => None,
    };
    let text =
        String::from_iter(attributes.iter().filter_map(line)).replace("[`", "`").replace("`]", "`");
    let is_for_users = |it: &&str| !it.contains("journal/") && !it.contains("measure");
    let text = String::from_iter(text.split_inclusive(". ").filter(is_for_users));
    match text.split_once("(NodeSettings::") {
        Some((before, rest)) => format!("{before}(#node){}", rest.split_once(')').unwrap().1),
        None => text,
    }
}

/// The names in a type such as `Option<u64>`, the outermost first.
fn names(of: &Type) -> Vec<String> {
    let Type::Path(path) = of else { panic!("a setting has a plain type") };
    let last = path.path.segments.last().unwrap();
    let mut all = vec![last.ident.to_string()];
    if let PathArguments::AngleBracketed(inner) = &last.arguments
        && let GenericArgument::Type(inner) = &inner.args[0]
    {
        all.extend(names(inner));
    }
    all
}

fn row(field: &Field) -> String {
    let (name, types, meaning) =
        (field.ident.as_ref().unwrap(), names(&field.ty), meaning(&field.attrs));
    assert!(!meaning.is_empty(), "{name} needs a comment");
    let has_default = |it: &Attribute| matches!(&it.meta, Meta::List(list) if list.tokens.to_string().contains("default"));
    let is_optional = types[0] == "Option" || field.attrs.iter().any(has_default);
    let kind = match types.last().unwrap().as_str() {
        _ if types.iter().any(|it| it == "Vec") => "list",
        "bool" => "boolean",
        inner
            if inner.starts_with('u') || inner.starts_with("NonZero") || inner.ends_with("Id") =>
        {
            "number"
        }
        inner if SECTIONS.iter().any(|(name, _)| *name == inner) => "table",
        _ => "string",
    };
    format!(
        "| `{name}` | {kind}{} | {} |\n",
        if is_optional { "" } else { ", required" },
        meaning.trim()
    )
}

#[test]
fn the_reference_is_current() {
    let items = syn::parse_file(include_str!("../src/lib.rs")).unwrap().items;
    let mut page = HEAD.to_owned();
    for (name, title) in SECTIONS {
        let fields = items.iter().find_map(|item| match item {
            Item::Struct(it) if it.ident == name => Some(&it.fields),
            _ => None,
        });
        page += &format!("\n## {title}\n| Setting | Type | Meaning |\n|---|---|---|\n");
        page.extend(fields.unwrap().iter().map(row));
    }
    if std::env::var_os("UPDATE_SETTINGS").is_some() {
        std::fs::write(PAGE, &page).unwrap();
    }
    assert!(std::fs::read_to_string(PAGE).unwrap() == page, "run this with UPDATE_SETTINGS=1");
}
