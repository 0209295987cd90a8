//! Finds the NBD disks in libvirt's description of a guest.

use std::ops::Range;

use roxmltree::{Document, Node};
use twinsite_api::ExportName;

use super::mark::{self, Mark};

#[derive(Debug)]
pub(super) struct Disk {
    pub(super) export: ExportName,
    /// Where the XML has that name.
    pub(super) place_of_name: Range<usize>,
    /// `HOST:PORT`, or the path of a Unix socket.
    pub(super) address: String,
    pub(super) uses_tls: bool,
    pub(super) usage: Usage,
    /// That of the guest's disk to which it belongs, such as `vda`.
    pub(super) target: Option<String>,
    /// QEMU's name for the connection, if the guest runs and writes the whole export with no format in between.
    pub(super) raw_node: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Usage {
    /// The guest is to be its only writer.
    Written,
    /// It writes beside other guests, and has named no seat.
    Shareable,
    Read,
}

/// What the description says of the guest itself.
pub(super) struct Domain {
    pub(super) uuid: Option<String>,
    /// libvirt's number for this run, once it has begun.
    pub(super) id: Option<String>,
    pub(super) mark: Mark,
    /// What libvirt passes to the guest's emulator as `-uuid`.
    pub(super) uuid_of_emulator: Option<String>,
    /// Whether its `<metadata>` has twinsite's `<post-copy/>`.
    pub(super) is_post_copy: bool,
    /// All that it opens by NBD, in the order of the XML: disks, what lies beneath their overlays, and its
    /// firmware's variables. Those with a name that no gateway serves are left out.
    pub(super) disks: Vec<Disk>,
    /// The snapshots that it reads, each with its volume for the export.
    pub(super) snapshots: Vec<Disk>,
    /// Whether it writes any disk beside other guests, on whatever storage.
    pub(super) shares_a_disk: bool,
}

const NAMESPACE: &str = "urn:twinsite";

impl Domain {
    pub(super) fn parse(xml: &str) -> Result<Domain, roxmltree::Error> {
        let document = Document::parse(xml)?;
        let root = document.root_element();
        let text = |tag| Some(child(root, tag)?.text()?.trim().to_owned());
        let emulator = child(root, "devices").and_then(|it| child(it, "emulator"));
        let parts = root.children().filter(|it| ["os", "devices"].contains(&it.tag_name().name()));
        let mut metadata = child(root, "metadata").into_iter().flat_map(|it| it.children());
        let mark = metadata.clone().find(|it| it.has_tag_name((mark::NAMESPACE, "run")));
        let found = parts.clone().flat_map(|it| it.descendants()).filter_map(disk);
        let (snapshots, disks) = found.partition(|it| xml[it.place_of_name.clone()].contains('@'));
        Ok(Domain {
            id: root.attribute("id").filter(|it| it.parse::<u32>().is_ok()).map(Into::into),
            mark: mark.map(Mark::parse).unwrap_or_default(),
            uuid: text("uuid"),
            uuid_of_emulator: emulator.and(text("hwuuid").or(text("uuid"))),
            is_post_copy: metadata.any(|it| it.has_tag_name((NAMESPACE, "post-copy"))),
            disks,
            snapshots,
            shares_a_disk: parts.flat_map(|it| it.children()).any(|it| {
                it.has_tag_name("disk")
                    && child(it, "shareable").is_some()
                    && child(it, "readonly").is_none()
            }),
        })
    }
}

fn disk(source: Node) -> Option<Disk> {
    let is_nbd = source.has_tag_name("source") && source.attribute("protocol") == Some("nbd");
    let name = source.attribute_node("name").filter(|_| is_nbd)?;
    let volume_of_snapshot = name.value().split_once('@').map(|it| it.0);
    let export: ExportName = volume_of_snapshot.unwrap_or(name.value()).parse().ok()?;
    let within = |tag| source.ancestors().find(|it| it.has_tag_name(tag));
    let is = |flag| within("disk").and_then(|disk| child(disk, flag)).is_some();
    // The writes to a transient disk go to a file. Many overlays may have one base, unless it has a grant.
    let is_base = within("backingStore").is_some() && export.grant.is_none();
    let usage = if is("readonly") || is("transient") || is_base || volume_of_snapshot.is_some() {
        Usage::Read
    } else if is("shareable") && export.seat.is_none() {
        Usage::Shareable
    } else {
        Usage::Written
    };
    Some(Disk {
        export,
        place_of_name: name.range_value(),
        address: address(child(source, "host")?)?,
        uses_tls: source.attribute("tls") == Some("yes"),
        usage,
        target: within("disk").and_then(|it| child(it, "target")?.attribute("dev")).map(Into::into),
        raw_node: raw_node(source).filter(|_| usage != Usage::Read),
    })
}

fn raw_node(source: Node) -> Option<String> {
    let disk = source.parent().filter(|it| it.has_tag_name("disk"))?;
    let is_raw = child(disk, "driver")?.attribute("type") == Some("raw");
    let is_whole =
        !disk.descendants().any(|it| ["encryption", "slices"].contains(&it.tag_name().name()));
    let node = format!("libvirt-{}-storage", source.attribute("index")?.parse::<u32>().ok()?);
    (is_raw && is_whole).then_some(node)
}

fn address(host: Node) -> Option<String> {
    if host.attribute("transport") == Some("unix") {
        return host.attribute("socket").map(Into::into);
    }
    let (name, port) = (host.attribute("name")?, host.attribute("port").unwrap_or("10809"));
    Some(if name.contains(':') { format!("[{name}]:{port}") } else { format!("{name}:{port}") })
}

fn child<'a, 'xml>(parent: Node<'a, 'xml>, name: &str) -> Option<Node<'a, 'xml>> {
    parent.children().find(|child| child.has_tag_name(name))
}

#[cfg(test)]
mod tests {
    #[test]
    fn only_disks_that_the_guest_alone_writes_are_found() {
        let source = |name| {
            format!(
                "<source protocol='nbd' name='{name}'><host transport='unix' socket='/s'/></source>"
            )
        };
        let disks = [
            source("own"),
            source("image") + "<readonly/>",
            source("scratch") + "<transient/>",
            source("journal") + "<shareable/>",
            source("journal/db1") + "<shareable/>",
            source("not a volume"),
            source("image@monday"),
            format!("<source file='/f'/><backingStore>{}</backingStore>", source("base")),
            format!("<source file='/f'><dataStore>{}</dataStore></source>", source("data")),
            "<source protocol='rbd' name='pool/image'><host name='h'/></source>".into(),
            "<source tls='yes' protocol='nbd' name = \"far\"><host name='::1'/></source>".into(),
        ];
        let disks = disks.map(|disk| format!("<disk>{disk}</disk>")).concat();
        let xml = format!("<domain><name>é</name><devices>{disks}</devices></domain>");
        let domain = super::Domain::parse(&xml).unwrap();
        let super::Domain { disks: mut found, snapshots, .. } = domain;
        assert_eq!(Vec::from_iter(snapshots.iter().map(|it| it.export.to_string())), ["image"]);
        assert_eq!(found.len(), 8);
        found.retain(|it| it.usage == super::Usage::Written);
        let found =
            found.iter().map(|it| (&xml[it.place_of_name.clone()], &*it.address, it.uses_tls));
        assert_eq!(
            Vec::from_iter(found),
            [
                ("own", "/s", false),
                ("journal/db1", "/s", false),
                ("data", "/s", false),
                ("far", "[::1]:10809", true)
            ]
        );
    }
}
