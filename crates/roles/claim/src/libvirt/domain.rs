//! Finds the NBD disks in libvirt's description of a guest.

use std::ops::Range;

use roxmltree::{Document, Node};
use twinsite_api::ExportName;

#[derive(Debug)]
pub(super) struct Disk {
    pub(super) export: ExportName,
    /// Where the XML has that name.
    pub(super) place_of_name: Range<usize>,
    /// `HOST:PORT`, or the path of a Unix socket.
    pub(super) address: String,
    pub(super) uses_tls: bool,
    /// Whether the guest is to be its only writer.
    pub(super) is_written: bool,
}

/// All that the guest opens by NBD, in the order of the XML: disks, what lies beneath their overlays, and
/// its firmware's variables. It leaves out those with a name that no gateway serves.
pub(super) fn disks(xml: &str) -> Result<Vec<Disk>, roxmltree::Error> {
    let document = Document::parse(xml)?;
    let parts = ["os", "devices"];
    let parts =
        document.root_element().children().filter(|it| parts.contains(&it.tag_name().name()));
    Ok(parts.flat_map(|it| it.descendants()).filter_map(disk).collect())
}

/// What libvirt passes to the guest's emulator as `-uuid`.
pub(super) fn uuid_of_emulator(xml: &str) -> Option<String> {
    let document = Document::parse(xml).ok()?;
    let domain = document.root_element();
    child(child(domain, "devices")?, "emulator")?;
    Some(child(domain, "hwuuid").or(child(domain, "uuid"))?.text()?.trim().into())
}

fn disk(source: Node) -> Option<Disk> {
    let is_nbd = source.has_tag_name("source") && source.attribute("protocol") == Some("nbd");
    let name = source.attribute_node("name").filter(|_| is_nbd)?;
    let export: ExportName = name.value().parse().ok()?;
    let within = |tag| source.ancestors().find(|it| it.has_tag_name(tag));
    let is = |flag| within("disk").and_then(|disk| child(disk, flag)).is_some();
    // The writes to a transient disk go to a file. Many overlays may have one base, unless it has a grant.
    let is_open_to_others = is("readonly")
        || is("transient")
        || is("shareable") && export.seat.is_none()
        || within("backingStore").is_some() && export.grant.is_none();
    Some(Disk {
        export,
        place_of_name: name.range_value(),
        address: address(child(source, "host")?)?,
        uses_tls: source.attribute("tls") == Some("yes"),
        is_written: !is_open_to_others,
    })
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
            format!("<source file='/f'/><backingStore>{}</backingStore>", source("base")),
            format!("<source file='/f'><dataStore>{}</dataStore></source>", source("data")),
            "<source protocol='rbd' name='pool/image'><host name='h'/></source>".into(),
            "<source tls='yes' protocol='nbd' name = \"far\"><host name='::1'/></source>".into(),
        ];
        let disks = disks.map(|disk| format!("<disk>{disk}</disk>")).concat();
        let xml = format!("<domain><name>é</name><devices>{disks}</devices></domain>");
        let mut found = super::disks(&xml).unwrap();
        assert_eq!(found.len(), 8);
        found.retain(|it| it.is_written);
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
