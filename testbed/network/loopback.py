"""The host's loopback interface: no privileges, and no shaping, partitions or byte counts."""

from collections.abc import Collection, Sequence
from contextlib import AbstractContextManager, ExitStack, nullcontext

from hubfleet.cluster.ports import LOOPBACK_HOST, reserve_ports
from hubfleet.errors import ConfigurationError
from testbed.network.provider import Site, SitePair


class LoopbackNetwork:
    def __init__(self, sites: Sequence[Site]) -> None:
        self._reservation = ExitStack()
        self._ports = self._reservation.enter_context(reserve_ports(2 * sum(s.peer_count for s in sites)))

    def allocate_addresses(self, site: str) -> tuple[str, str]:
        return f"{LOOPBACK_HOST}:{self._ports.pop()}", f"{LOOPBACK_HOST}:{self._ports.pop()}"

    def get_namespace_path(self, site: str) -> None:
        return None

    def enter_management_network(self) -> AbstractContextManager[None]:
        return nullcontext()

    def block_pairs(self, pairs: Collection[SitePair]) -> None:
        if pairs:
            raise ConfigurationError('a partition needs network.provider = "namespaces"')

    def set_links_connected(self, sites: Collection[str], is_connected: bool) -> None:
        raise ConfigurationError('a partition needs network.provider = "namespaces"')

    def scale_link(self, site: str, factor: float) -> None:
        raise ConfigurationError('a throttled link needs network.provider = "namespaces"')

    def read_byte_count(self, site: str) -> None:
        return None

    def close(self) -> None:
        self._reservation.close()
