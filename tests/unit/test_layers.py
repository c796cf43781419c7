"""A module may import only from its own layer and from lower layers, and no packages form a cycle."""

import ast
import graphlib
import importlib.util
from pathlib import Path

import pytest

CHECKOUT = Path(__file__).parents[2]
SOURCE_DIRECTORY = CHECKOUT / "src" / "hubfleet"
LAYERS = (
    ("__main__",),
    ("cli",),
    ("cluster",),
    ("service",),
    ("__init__",),
    ("api", "audit", "provisioning", "training"),
    ("upgrade",),
    ("peer",),
    ("coordinator",),
    ("membership",),
    ("recovery",),
    ("components",),
    ("updates",),
    ("aggregation", "consensus"),
    ("archive",),
    ("dissemination",),
    ("overlay", "store"),
    ("context", "views"),
    ("codec", "fault_table"),
    ("ledger", "model"),
    ("transport", "storage"),
    ("runtime", "errors"),
)
"""The highest layer is first."""
DEPTHS = {component: depth for depth, layer in enumerate(LAYERS) for component in layer}
DEVELOPMENT_PACKAGES = {"benchmarks", "experiments", "simulator", "testbed", "tests"}


def list_imports(source, package):
    """Return the absolute name of everything that source imports, including inside functions."""
    names = []
    for node in ast.walk(ast.parse(source)):
        if isinstance(node, ast.Import):
            names += [alias.name for alias in node.names]
        elif isinstance(node, ast.ImportFrom):
            module = importlib.util.resolve_name("." * node.level + (node.module or ""), package)
            names += [f"{module}.{alias.name}" for alias in node.names]
    return names


def get_component(name):
    """Return the component that name belongs to, or None for a name outside hubfleet."""
    root, component, *_ = *name.split("."), ""
    if root != "hubfleet":
        return None
    return component if component in DEPTHS else "__init__"


def list_violations(component, names):
    return [
        name
        for name in names
        if name.partition(".")[0] in DEVELOPMENT_PACKAGES
        or DEPTHS.get(get_component(name), len(LAYERS)) < DEPTHS[component]
    ]


@pytest.fixture(scope="module")
def imports_by_component():
    imports = {}
    for path in SOURCE_DIRECTORY.rglob("*.py"):
        parts = path.relative_to(SOURCE_DIRECTORY).with_suffix("").parts
        package = ".".join(("hubfleet", *parts[:-1]))
        imports.setdefault(parts[0], []).extend(list_imports(path.read_text(encoding="utf-8"), package))
    return imports


def test_every_component_has_a_layer(imports_by_component):
    assert set(imports_by_component) == set(DEPTHS)


@pytest.mark.parametrize("component", DEPTHS)
def test_component_imports_no_higher_layer(imports_by_component, component):
    assert list_violations(component, imports_by_component[component]) == []


def test_consensus_uses_only_the_records_and_the_round_store_of_the_data_path(imports_by_component):
    modules = {
        ".".join(name.split(".")[1:3])
        for name in imports_by_component["consensus"]
        if get_component(name) in ("archive", "dissemination", "store")
    }
    assert modules <= {"dissemination.records", "store.files", "store.round_store"}


def test_components_form_no_cycle(imports_by_component):
    graph = {
        component: set(map(get_component, names)) - {component, None}
        for component, names in imports_by_component.items()
    }
    assert set(graphlib.TopologicalSorter(graph).static_order()) == set(DEPTHS)


def test_development_packages_form_no_cycle():
    graph = {name: set() for name in ("benchmarks", "promise_check", "simulator", "testbed")}
    for root, imported_roots in graph.items():
        for path in (CHECKOUT / root).rglob("*.py"):
            package = ".".join(path.relative_to(CHECKOUT).parent.parts)
            names = list_imports(path.read_text(encoding="utf-8"), package)
            imported_roots |= {name.partition(".")[0] for name in names} & graph.keys() - {root}
    assert set(graphlib.TopologicalSorter(graph).static_order()) == set(graph)


@pytest.mark.parametrize(
    "source",
    [
        "import hubfleet.peer.peer",
        "from hubfleet.peer.peer import Peer",
        "from hubfleet import peer",
        "from hubfleet import Client",
        "from ..peer import startup",
        "def load_peer():\n    import hubfleet.peer",
        "import simulator",
    ],
)
def test_each_form_of_upward_import_is_detected(source):
    assert len(list_violations("ledger", list_imports(source, "hubfleet.ledger"))) == 1
