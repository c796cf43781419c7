"""Rule S7 holds for a sequence of restores that recreates both the inode and the content of an old state file."""

from tests.simulation.test_membership import run_fleet, run_rounds


def test_copy_written_over_a_restored_hard_link_backup_is_fenced():
    """The second restore overwrites the marker in the content of the inode that the first one moved back."""
    with run_fleet(4, 4, 4) as simulation:
        host, *others = simulation.hosts
        copy_backup, hard_link_backup = host.create_backup(), host.create_backup(uses_hard_links=True)
        run_rounds(simulation, 2)
        simulation.partition([host], others)
        host.restore_backup(hard_link_backup, "move")
        host.restore_backup(copy_backup, "overwrite")
        host.start()
        simulation.run_for(30)
        assert host.get_status().fence_reason == "the store is a restored copy"
