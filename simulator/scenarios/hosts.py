"""Expressions that select hosts. They are evaluated when their step runs, and combine with -, & and slices."""

import abc
from collections import Counter
from dataclasses import dataclass, fields

from simulator.host import Host
from simulator.scenarios.context import Context, RoundNumber

expression = dataclass(frozen=True, eq=False, repr=False)


class Expression:
    def __repr__(self) -> str:
        """Return the call that creates this object, without the arguments at their defaults."""
        values = [(getattr(self, field.name), field.default) for field in fields(self)]
        arguments = [
            getattr(value, "__name__", None) or repr(value)
            for value, default in values
            if value is not default
        ]
        return f"{type(self).__name__}({', '.join(arguments)})"


class Hosts(Expression, abc.ABC):
    @abc.abstractmethod
    def select(self, context: Context) -> list[Host]: ...

    def __sub__(self, other: "Hosts") -> "Hosts":
        return Filtered(self, other, False)

    def __and__(self, other: "Hosts") -> "Hosts":
        return Filtered(self, other, True)

    def __getitem__(self, index: int | slice) -> "Hosts":
        return Sliced(self, index if isinstance(index, slice) else slice(index, index + 1 or None))


class _All(Hosts):
    def select(self, context: Context) -> list[Host]:
        return list(context.simulation.hosts)

    def __repr__(self) -> str:
        return "ALL"


ALL = _All()


@expression
class Filtered(Hosts):
    hosts: Hosts
    other: Hosts
    is_intersection: bool

    def select(self, context: Context) -> list[Host]:
        other = set(self.other.select(context))
        return [host for host in self.hosts.select(context) if (host in other) == self.is_intersection]

    def __repr__(self) -> str:
        return f"({self.hosts} {'&' if self.is_intersection else '-'} {self.other})"


@expression
class Sliced(Hosts):
    hosts: Hosts
    indexes: slice

    def select(self, context: Context) -> list[Host]:
        return self.hosts.select(context)[self.indexes]

    def __repr__(self) -> str:
        return f"{self.hosts}[{self.indexes.start or ''}:{self.indexes.stop or ''}]"


@expression
class Variable(Hosts):
    """The hosts that the latest Select or WaitForTransfer step has assigned to name."""

    name: str

    def select(self, context: Context) -> list[Host]:
        return context.variables[self.name]

    def __repr__(self) -> str:
        return self.name


SENDER, RECEIVER = Variable("sender"), Variable("receiver")


@expression
class Role(Hosts):
    """The responsive hosts whose status has role."""

    role: str

    def select(self, context: Context) -> list[Host]:
        return context.simulation.find_hosts_with_role(self.role)


HUBS, COORDINATORS = Role("hub"), Role("coordinator")


@expression
class Running(Hosts):
    def select(self, context: Context) -> list[Host]:
        return [host for host in context.simulation.hosts if host.is_responsive]


@expression
class SiteOf(Hosts):
    """Every host in a site of one of hosts."""

    hosts: Hosts

    def select(self, context: Context) -> list[Host]:
        sites = {host.site for host in self.hosts.select(context)}
        return [host for host in context.simulation.hosts if host.site in sites]


SITE_WITHOUT_HUB = SiteOf((ALL - SiteOf(HUBS))[0])


@expression
class WithStatus(Hosts):
    """The responsive hosts whose status has value in field."""

    field: str
    value: object

    def select(self, context: Context) -> list[Host]:
        hosts = Running().select(context)
        return [host for host in hosts if getattr(host.get_status(), self.field) == self.value]


@expression
class Following(Hosts):
    """The responsive hosts whose status names one of coordinators as the coordinator."""

    coordinators: Hosts

    def select(self, context: Context) -> list[Host]:
        names = {host.name for host in self.coordinators.select(context)}
        return [host for host in Running().select(context) if host.get_status().coordinator in names]


@expression
class Avoiding(Hosts):
    """The responsive hosts whose status names hubs, and none of hosts among them."""

    hosts: Hosts

    def select(self, context: Context) -> list[Host]:
        names = {host.name for host in self.hosts.select(context)}
        hubs = {host: host.get_status().hubs for host in Running().select(context)}
        return [host for host in hubs if hubs[host] and names.isdisjoint(hubs[host])]


@expression
class LinkedTo(Hosts):
    """The overlay neighbours of hosts."""

    hosts: Hosts

    def select(self, context: Context) -> list[Host]:
        views = [host.loop.call_now(host.peer.get_overlay) for host in self.hosts.select(context)]
        names = {name for view in views for name in view.links}
        return [host for host in context.simulation.hosts if host.name in names]


@expression
class RecordedHubs(Hosts):
    """The hubs in the records of the rounds first to last, in the records' order. last defaults to first."""

    first: RoundNumber
    last: RoundNumber | None = None

    def select(self, context: Context) -> list[Host]:
        views = context.list_views(self.first, self.first if self.last is None else self.last)
        names = dict.fromkeys(name for view in views for name in view.hubs)
        return [context.simulation.hosts_by_name[name] for name in names]


@expression
class Receivers(Hosts):
    """The hosts to which sources have sent more than min_size models since the mark, the largest total first."""

    sources: Hosts
    min_size: float = 0.0

    def select(self, context: Context) -> list[Host]:
        sources, sizes = set(self.sources.select(context)), Counter[Host]()
        for transfer in context.list_transfers("mark"):
            if transfer.source in sources:
                sizes[transfer.destination] += transfer.size
        return [host for host, size in sizes.most_common() if size > self.min_size]


@expression
class Senders(Hosts):
    """The hosts that have sent payload to destinations since the mark."""

    destinations: Hosts

    def select(self, context: Context) -> list[Host]:
        destinations = set(self.destinations.select(context))
        transfers = context.list_transfers("mark")
        return list(dict.fromkeys(item.source for item in transfers if item.destination in destinations))
