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
}

impl Disk {
    pub(super) fn is_on_socket(&self) -> bool {
        self.address.contains('/')
    }
}

/// The disks of which the guest would be the only writer, in the order of the XML. It leaves out those
/// with a name that no gateway serves.
pub(super) fn written_disks(xml: &str) -> Result<Vec<Disk>, roxmltree::Error> {
    let document = Document::parse(xml)?;
    let devices =
        child(document.root_element(), "devices").into_iter().flat_map(|it| it.children());
    Ok(devices.filter(|device| device.has_tag_name("disk")).filter_map(written_disk).collect())
}

fn written_disk(disk: Node) -> Option<Disk> {
    let source = child(disk, "source").filter(|it| it.attribute("protocol") == Some("nbd"))?;
    let name = source.attribute_node("name")?;
    let export: ExportName = name.value().parse().ok()?;
    let is = |flag| child(disk, flag).is_some();
    // The writes to a transient disk go to a file.
    if is("readonly") || is("transient") || is("shareable") && export.seat.is_none() {
        return None;
    }
    Some(Disk {
        export,
        place_of_name: name.range_value(),
        address: address(child(source, "host")?)?,
        uses_tls: source.attribute("tls") == Some("yes"),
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
    use super::*;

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
            "<source protocol='rbd' name='pool/image'><host name='h'/></source>".into(),
            "<source tls='yes' protocol='nbd' name = \"far\"><host name='::1'/></source>".into(),
        ];
        let disks = disks.map(|disk| format!("<disk>{disk}</disk>")).concat();
        let xml = format!("<domain><name>é</name><devices>{disks}</devices></domain>");
        let found = written_disks(&xml).unwrap();
        let found =
            found.iter().map(|it| (&xml[it.place_of_name.clone()], &*it.address, it.uses_tls));
        assert_eq!(
            Vec::from_iter(found),
            [("own", "/s", false), ("journal/db1", "/s", false), ("far", "[::1]:10809", true)]
        );
    }
}
