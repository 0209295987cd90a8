//! Decodes the options of the handshake.

use bytes::Buf;

use crate::wire::{info, option};

/// The protocol's limit on a name or a query.
const STRING_MAX: usize = 4096;

#[derive(Debug, PartialEq, Eq)]
pub(super) enum ClientOption<'a> {
    ExportName(&'a str),
    Abort,
    List,
    StartTls,
    Info(InfoRequest<'a>),
    Go(InfoRequest<'a>),
    StructuredReply,
    ListContexts(Contexts<'a>),
    SetContexts(Contexts<'a>),
    Claim { export: &'a str, terms: crate::Terms },
    Guest(&'a [u8]),
    Unsupported,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) struct InfoRequest<'a> {
    pub(super) export: &'a str,
    pub(super) wants_name: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) struct Contexts<'a> {
    pub(super) export: &'a str,
    pub(super) queries: Vec<&'a str>,
}

impl ClientOption<'_> {
    /// Returns nothing if the data is not exactly what the option calls for.
    pub(super) fn decode(code: u32, mut data: &[u8]) -> Option<ClientOption<'_>> {
        let rest = &mut data;
        let option = match code {
            option::EXPORT_NAME => ClientOption::ExportName(text(rest, rest.len())?),
            option::ABORT => return Some(ClientOption::Abort),
            option::LIST => ClientOption::List,
            option::STARTTLS => ClientOption::StartTls,
            option::INFO => ClientOption::Info(info_request(rest)?),
            option::GO => ClientOption::Go(info_request(rest)?),
            option::STRUCTURED_REPLY => ClientOption::StructuredReply,
            option::LIST_META_CONTEXT => ClientOption::ListContexts(contexts(rest)?),
            option::SET_META_CONTEXT => ClientOption::SetContexts(contexts(rest)?),
            option::GUEST => return Some(ClientOption::Guest(data)),
            _ => match crate::Terms::of_option(code) {
                Some(terms) => ClientOption::Claim { export: text(rest, rest.len())?, terms },
                None => return Some(ClientOption::Unsupported),
            },
        };
        rest.is_empty().then_some(option)
    }
}

fn info_request<'a>(rest: &mut &'a [u8]) -> Option<InfoRequest<'a>> {
    let export = string(rest)?;
    let mut wants_name = false;
    for _ in 0..rest.try_get_u16().ok()? {
        wants_name |= rest.try_get_u16().ok()? == info::NAME;
    }
    Some(InfoRequest { export, wants_name })
}

fn contexts<'a>(rest: &mut &'a [u8]) -> Option<Contexts<'a>> {
    let export = string(rest)?;
    let queries = (0..rest.try_get_u32().ok()?).map(|_| string(rest)).collect::<Option<_>>()?;
    Some(Contexts { export, queries })
}

fn string<'a>(rest: &mut &'a [u8]) -> Option<&'a str> {
    let len = rest.try_get_u32().ok()?;
    text(rest, len as usize)
}

fn text<'a>(rest: &mut &'a [u8], len: usize) -> Option<&'a str> {
    let bytes = rest.split_off(..len).filter(|bytes| bytes.len() <= STRING_MAX)?;
    std::str::from_utf8(bytes).ok()
}

#[cfg(test)]
mod tests {
    use bytes::BufMut;
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn put_string(data: &mut Vec<u8>, string: &str) {
        data.put_u32(string.len() as u32);
        data.put_slice(string.as_bytes());
    }

    proptest! {
        /// Mostly zeros, so that lengths are often small enough to be followed.
        #[test]
        fn no_bytes_panic(
            code in 0..12u32,
            data in vec(prop_oneof![6 => Just(0), 2 => 0..4u8, 1 => any::<u8>()], 0..24),
        ) {
            ClientOption::decode(code, &data);
        }

        #[test]
        fn only_the_exact_bytes_decode(export in ".{0,9}", queries in vec(".{0,9}", 0..4)) {
            let mut data = Vec::new();
            put_string(&mut data, &export);
            data.put_u32(queries.len() as u32);
            queries.iter().for_each(|query| put_string(&mut data, query));
            let queries = queries.iter().map(String::as_str).collect();
            let expected = ClientOption::SetContexts(Contexts { export: &export, queries });

            prop_assert_eq!(ClientOption::decode(option::SET_META_CONTEXT, &data), Some(expected));
            for cut in 0..data.len() {
                prop_assert_eq!(ClientOption::decode(option::SET_META_CONTEXT, &data[..cut]), None);
            }
            data.push(0);
            prop_assert_eq!(ClientOption::decode(option::SET_META_CONTEXT, &data), None);
        }
    }
}
