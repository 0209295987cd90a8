"""Maps Cinder's calls to twinsite's API.

Volumes are shared, and Cinder decides which hosts are attached. A detachment fences its host.
"""

import ipaddress
import re
from collections.abc import Collection
from typing import Any

from cinder import exception, interface, objects
from cinder.common import constants
from cinder.volume import configuration, driver
from oslo_config import cfg

from .api import Api, ApiError

OPTIONS = [
    cfg.ListOpt("twinsite_api", default=[], help="The https:// address of each manager."),
    cfg.StrOpt("twinsite_credential", help="The file of an operator's credential for the groups PREFIX-*."),
    cfg.StrOpt("twinsite_prefix", default="cinder", help="The names of groups, volumes and hosts begin with it."),
    cfg.ListOpt("twinsite_networks_a", default=[], help="The networks of the hosts at site a."),
    cfg.ListOpt("twinsite_networks_b", default=[], help="The networks of the hosts at site b."),
    cfg.IntOpt("twinsite_copies_per_site", default=1, min=1, max=2, help="For new groups."),
]
cfg.CONF.register_opts(OPTIONS, group=configuration.SHARED_CONF_GROUP)

# A project's volumes that have the same value for this key of their metadata are in one group.
GROUP_KEY = "twinsite_group"
GIB = 1 << 30

Connector = dict[str, Any]


@interface.volumedriver
class TwinsiteDriver(driver.VolumeDriver):
    """Volumes that are mirrored at two sites, over NVMe/TCP."""

    VERSION = "0.5.0"

    def __init__(self, *args: Any, **kwargs: Any) -> None:
        super().__init__(*args, **kwargs)
        self.configuration.append_config_values(OPTIONS)
        self.api = Api(self.configuration.twinsite_api, self.configuration.twinsite_credential)

    @staticmethod
    def get_driver_options() -> list[cfg.Opt]:
        return OPTIONS

    def check_for_setup_error(self) -> None:
        for name in ("twinsite_api", "twinsite_credential"):
            if not self.configuration.safe_get(name):
                raise exception.InvalidConfigurationValue(option=name, value="")
        self._networks()
        # A credential that does not reach the prefix is refused here, and not at the first volume.
        self._call("GET", f"groups/{self._name('check')}", ignore={"no-such-group"})

    def _update_volume_stats(self) -> None:
        room = self._call("GET", "room")
        unit = GIB * self.configuration.twinsite_copies_per_site
        self._stats = {
            "volume_backend_name": self.configuration.safe_get("volume_backend_name") or "twinsite",
            "vendor_name": "twinsite",
            "driver_version": self.VERSION,
            "storage_protocol": constants.NVMEOF_TCP,
            "total_capacity_gb": room["usable_bytes"] / unit,
            "free_capacity_gb": room["free_bytes"] / unit,
            "reserved_percentage": self.configuration.reserved_percentage,
            "max_over_subscription_ratio": self.configuration.max_over_subscription_ratio,
            "thin_provisioning_support": True,
            "multiattach": True,
        }

    def create_volume(self, volume: objects.Volume) -> None:
        group = self._group_for(volume)
        copies = self.configuration.twinsite_copies_per_site
        options = {"name": group, "copies_per_site": copies, "delete_when_empty": True}
        # An operator may have changed the settings of a group that exists.
        self._call("POST", "groups?exist_ok=true", options, ignore={"exists"})
        request = {"name": self._of(volume), "group": group, "size_bytes": volume.size * GIB, "access": "shared"}
        self._call("POST", "volumes?exist_ok=true", request)
        self._label(volume)

    def delete_volume(self, volume: objects.Volume) -> None:
        # The snapshots of other volumes in its group have it too, and must not hold it back.
        self._call("DELETE", f"volumes/{self._of(volume)}?force=true", ignore={"no-such-volume"})

    def extend_volume(self, volume: objects.Volume, new_size: int) -> None:
        self._call("POST", f"volumes/{self._of(volume)}/grow", {"size_bytes": new_size * GIB})

    def update_migrated_volume(
        self, ctxt: Any, volume: objects.Volume, new_volume: objects.Volume, original_volume_status: str
    ) -> dict[str, Any]:
        """The volume keeps the name under which it was filled, since it may be attached."""
        return {"_name_id": new_volume.name_id, "provider_location": None}

    def create_snapshot(self, snapshot: objects.Snapshot) -> None:
        self._take(snapshot.volume, self._name(snapshot.id))

    def delete_snapshot(self, snapshot: objects.Snapshot) -> None:
        self._drop(snapshot.volume, self._name(snapshot.id))

    def create_volume_from_snapshot(self, volume: objects.Volume, snapshot: objects.Snapshot) -> None:
        self._clone(volume, snapshot.volume, self._name(snapshot.id))

    def create_cloned_volume(self, volume: objects.Volume, src_vref: objects.Volume) -> None:
        snapshot = self._name(f"for-{volume.id}")
        try:
            self._take(src_vref, snapshot)
            self._clone(volume, src_vref, snapshot)
        finally:
            self._drop(src_vref, snapshot)

    def initialize_connection(self, volume: objects.Volume, connector: Connector) -> dict[str, Any]:
        if not connector.get("nqn"):
            raise exception.InvalidConnectorException(missing="nqn")
        host, name, address = self._host(connector), self._of(volume), connector["ip"]
        registration = {"nqn": connector["nqn"], "site": self._site_of(address), "from": [address]}
        portals = [it.rsplit(":", 1) for it in self._call("POST", f"hosts/{host}", registration)["portals"]]
        if not portals:
            raise exception.VolumeBackendAPIException(data="no gateway listens for NVMe/TCP")
        found = self._call("GET", f"volumes/{name}")
        # To attach a host again would lift its fence, although its guest may still have old caches.
        if host not in found["hosts"]:
            found = self._call("POST", f"volumes/{name}/hosts/{host}")
        namespace = found["nvme"]
        data = {
            "target_nqn": namespace["nqn"],
            "ns_id": str(namespace["nsid"]),
            "volume_nguid": namespace["nguid"],
            "host_nqn": connector["nqn"],
            "portals": [[ip.strip("[]"), port, "tcp"] for ip, port in portals],
            "discard": True,
        }
        return {"driver_volume_type": "nvmeof", "data": data}

    def terminate_connection(self, volume: objects.Volume, connector: Connector | None, **_: Any) -> bool:
        """Without a connector, it detaches all of Cinder's hosts. Returns whether the host keeps the volume."""
        name = self._of(volume)
        if connector is None:
            found = self._call("GET", f"volumes/{name}", ignore={"no-such-volume"})
            hosts = [it for it in (found["hosts"] if found else []) if it.startswith(self._name(""))]
        else:
            hosts = [self._host(connector)]
            users = [it for it in volume.volume_attachment if it.connector and self._host(it.connector) in hosts]
            if len(users) > 1:
                return True
        for host in hosts:
            self._call("DELETE", f"volumes/{name}/hosts/{host}", ignore={"not-attached", "no-such-volume"})
        return False

    def create_export(self, context: Any, volume: objects.Volume, connector: Connector) -> None:
        """Every gateway offers what is attached, so there is nothing to export."""

    def ensure_export(self, context: Any, volume: objects.Volume) -> None:
        """See `create_export`."""

    def remove_export(self, context: Any, volume: objects.Volume) -> None:
        """See `create_export`."""

    def _take(self, volume: objects.Volume, snapshot: str) -> None:
        group = self._call("GET", f"volumes/{self._of(volume)}")["group"]
        self._call("POST", f"groups/{group}/snapshots?exist_ok=true", {"name": snapshot})

    def _drop(self, volume: objects.Volume, snapshot: str) -> None:
        if found := self._call("GET", f"volumes/{self._of(volume)}", ignore={"no-such-volume"}):
            self._call("DELETE", f"groups/{found['group']}/snapshots/{snapshot}", ignore={"no-such-snapshot"})

    def _clone(self, volume: objects.Volume, origin: objects.Volume, snapshot: str) -> None:
        if GROUP_KEY in volume.metadata:
            group = self._call("GET", f"volumes/{self._of(origin)}")["group"]
            if group != self._group_for(volume):
                raise exception.InvalidInput(reason=f"a clone stays in its origin's {GROUP_KEY}")
        request = {"name": self._of(volume), "snapshot": snapshot, "access": "shared"}
        clone = self._call("POST", f"volumes/{self._of(origin)}/clone?exist_ok=true", request)
        if clone["size_bytes"] < volume.size * GIB:
            self.extend_volume(volume, volume.size)
        self._label(volume)

    def _label(self, volume: objects.Volume) -> None:
        self._call("POST", f"volumes/{self._of(volume)}/labels", {"labels": {"project": volume.project_id}})

    def _group_for(self, volume: objects.Volume) -> str:
        chosen = volume.metadata.get(GROUP_KEY)
        if chosen is None:
            return self._of(volume)
        if not re.fullmatch(r"[A-Za-z0-9_.-]{1,40}", chosen):
            raise exception.InvalidInput(reason=f"{GROUP_KEY} has 1 to 40 letters, digits and _ . -")
        return self._name(f"{volume.project_id}:{chosen}")

    def _networks(self) -> dict[str, list[ipaddress.IPv4Network | ipaddress.IPv6Network]]:
        return {
            site: [ipaddress.ip_network(it) for it in self.configuration.safe_get(f"twinsite_networks_{site}")]
            for site in "ab"
        }

    def _site_of(self, address: str) -> str:
        for site, networks in self._networks().items():
            if any(ipaddress.ip_address(address) in it for it in networks):
                return site
        raise exception.VolumeBackendAPIException(
            data=f"{address} is in neither twinsite_networks_a nor twinsite_networks_b"
        )

    def _host(self, connector: Connector) -> str:
        # It becomes part of a path, and comes from the caller.
        if not re.fullmatch(r"[A-Za-z0-9_.-]+", connector.get("host") or ""):
            raise exception.InvalidConnectorException(missing="host")
        return self._name(connector["host"])

    def _of(self, volume: objects.Volume) -> str:
        return self._name(volume.name_id)

    def _name(self, rest: str) -> str:
        return f"{self.configuration.twinsite_prefix}-{rest}"

    def _call(self, method: str, path: str, body: object = None, *, ignore: Collection[str] = ()) -> Any:
        try:
            return self.api.call(method, path, body, ignore=ignore)
        except ApiError as error:
            raise exception.VolumeBackendAPIException(data=str(error)) from error
