//! Cuts a page out of a list.

use axum::Json;
use twinsite_api::Name;
use twinsite_api::admin::Page;

use crate::error::Error;

/// Where an item stands: its group, and its own name unless it is the group.
type Place<'a> = (&'a Name, Option<&'a Name>);

pub(super) fn page<T>(
    page: &Page,
    mut items: Vec<T>,
    place_of: impl Fn(&T) -> Place<'_>,
) -> Result<Json<Vec<T>>, Error> {
    if let Some(after) = &page.after {
        if !after.is_empty() {
            let (group, name) = parse(after)?;
            items.retain(|it| place_of(it) > (&group, name.as_ref()));
        }
        items.sort_by(|one, other| place_of(one).cmp(&place_of(other)));
    }
    items.truncate(page.limit.unwrap_or(usize::MAX));
    Ok(Json(items))
}

fn parse(after: &str) -> Result<(Name, Option<Name>), Error> {
    let name =
        |it: &str| it.parse::<Name>().map_err(|why| Error::Malformed(format!("after: {why}")));
    match after.split_once('/') {
        Some((group, own)) => Ok((name(group)?, Some(name(own)?))),
        None => Ok((name(after)?, None)),
    }
}
