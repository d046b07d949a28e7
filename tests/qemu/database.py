"""PostgreSQL with data checksums on the guest's /dev/vdb, under pgbench.

Each transaction is TPC-B's, and also inserts its client's next sequence number into `commits`.
pgbench logs each commit that the server has acknowledged, outside the disk under test.
"""

from collections import Counter

from tests.qemu.protocols import GuestShell, decode_output
from tests.support.waiting import wait_until

CLIENT_COUNT = 8
SETUP_TIMEOUT_S = 1800
# Each step has its own timeout. Under emulation on a loaded host, their sum exceeds pytest's 600 s.
TEST_TIMEOUT_S = 1800
# The small cache and the frequent checkpoints keep data files moving to and from the disk.
START_SERVER = ("pg_ctl start --wait --timeout 600 --pgdata /mnt/data --log /tmp/server.log -o "
                "'-k /tmp -h \"\" -c shared_buffers=4MB -c max_wal_size=32MB -c min_wal_size=32MB "
                "-c jit=off' </dev/null >/dev/null 2>&1")
TRANSACTION = r"""
\set sequence :sequence + 1
\set aid random(1, 100000 * :scale)
\set bid random(1, :scale)
\set tid random(1, 10 * :scale)
\set delta random(-5000, 5000)
BEGIN;
UPDATE pgbench_accounts SET abalance = abalance + :delta WHERE aid = :aid;
UPDATE pgbench_tellers SET tbalance = tbalance + :delta WHERE tid = :tid;
UPDATE pgbench_branches SET bbalance = bbalance + :delta WHERE bid = :bid;
INSERT INTO pgbench_history VALUES (:tid, :bid, :aid, :delta, CURRENT_TIMESTAMP);
INSERT INTO commits VALUES (:run, :client_id, :sequence);
COMMIT;
"""


def as_postgres(command: str) -> str:
    return f"su -p postgres <<'END'\nset -e; export PGHOST=/tmp PGUSER=postgres\n{command}\nEND\n"


def run_query(guest: GuestShell, query: str) -> list[list[int]]:
    output = guest.run_command(as_postgres(f'psql -X -A -t -c "{query}"'))
    return [[int(field) for field in line.split("|")] for line in output.splitlines()]


def create_database(guest: GuestShell, scale: int, initdb_options: str = "") -> None:
    """Leaves the server running."""
    guest.run_command("mkfs.ext4 -q /dev/vdb; mount /dev/vdb /mnt; chown postgres /mnt\n"
                      + as_postgres(f"""
        initdb --data-checksums --no-locale --no-sync --pgdata /mnt/data {initdb_options}
        sync
        {START_SERVER}
        pgbench --initialize --quiet --scale {scale}
        psql -c 'CREATE TABLE commits (run int, client int, sequence int,
                                       PRIMARY KEY (run, client, sequence))'"""), SETUP_TIMEOUT_S)


def recover_database(guest: GuestShell) -> None:
    """Replays the file system's journal and the server's log."""
    guest.run_command("mount /dev/vdb /mnt; rm -f /mnt/data/postmaster.pid\n"
                      + as_postgres(START_SERVER), SETUP_TIMEOUT_S)


class Benchmark:
    """One run of pgbench. It lasts until the server stops or fails."""

    def __init__(self, guest: GuestShell, run_index: int, scale: int) -> None:
        self._run_index = run_index
        guest.run_command(f"cat >/tmp/transaction.sql <<'END'{TRANSACTION}END")
        # pgbench exits with 2 when it loses the server.
        self._process_id = guest.start_command(as_postgres(
            f"pgbench --no-vacuum --client {CLIENT_COUNT} --time 86400 --scale {scale} "
            f"--define sequence=0 --define run={run_index} --file /tmp/transaction.sql "
            "--log --log-prefix /tmp/acknowledged || [ $? = 2 ]"))

    def wait_for_commits(self, guest: GuestShell, commit_count: int) -> int:
        """Waits for `commit_count` more commits, with a cold page cache. Returns the total."""
        guest.run_command("echo 1 >/proc/sys/vm/drop_caches")
        expected_count = self._count_commits(guest) + commit_count
        return wait_until(lambda: self._count_commits(guest), lambda count: count >= expected_count,
                          f"{expected_count} commits")

    def wait_for_exit(self, guest: GuestShell) -> Counter[int]:
        """Returns the number of acknowledged commits by client."""
        guest.wait_for_command(self._process_id)
        client_ids = guest.run_command("cut -d ' ' -f 1 /tmp/acknowledged.*").split()
        return Counter(map(int, client_ids))

    def _count_commits(self, guest: GuestShell) -> int:
        status = guest.call_agent("guest-exec-status", {"pid": self._process_id})
        assert not status["exited"], f"pgbench failed: {decode_output(status)}"
        return run_query(guest, f"SELECT count(*) FROM commits WHERE run = {self._run_index}")[0][0]


def find_server_errors(guest: GuestShell) -> list[str]:
    """The server cancels an autovacuum task whose lock delays pgbench's setup or pg_amcheck."""
    return guest.run_command(
        "grep -E 'WARNING|ERROR|FATAL|PANIC' /tmp/server.log | "
        "grep -v -e 'starting up' -e 'canceling autovacuum task' || true").splitlines()


def verify_commits(guest: GuestShell, run_index: int, acknowledged_counts: Counter[int]) -> None:
    """Each client's acknowledged commits exist, and at most the one that it was waiting for."""
    rows = run_query(guest, "SELECT client, count(*), max(sequence) FROM commits "
                            f"WHERE run = {run_index} GROUP BY client")
    assert len(rows) == len(acknowledged_counts) == CLIENT_COUNT, (rows, acknowledged_counts)
    for client, row_count, last_sequence in rows:
        assert row_count == last_sequence and 0 <= row_count - acknowledged_counts[client] <= 1, (
            f"client={client} has row_count={row_count} last_sequence={last_sequence}, and "
            f"acknowledged_count={acknowledged_counts[client]}")
    verify_balances(guest)


def verify_balances(guest: GuestShell) -> None:
    [sums] = run_query(guest, """SELECT (SELECT sum(abalance) FROM pgbench_accounts),
        (SELECT sum(tbalance) FROM pgbench_tellers), (SELECT sum(bbalance) FROM pgbench_branches),
        (SELECT sum(delta) FROM pgbench_history)""")
    assert len(set(sums)) == 1, f"the balances differ: {sums}"


def stop_server(guest: GuestShell) -> None:
    guest.run_command(as_postgres("pg_ctl stop --wait --timeout 600 --pgdata /mnt/data"),
                      SETUP_TIMEOUT_S)


def verify_storage(guest: GuestShell) -> None:
    """Runs pg_amcheck, then stops the server and runs pg_checksums and e2fsck."""
    guest.run_command(as_postgres("pg_amcheck --install-missing --heapallindexed --parent-check"),
                      SETUP_TIMEOUT_S)
    assert find_server_errors(guest) == []
    stop_server(guest)
    guest.run_command("echo 3 >/proc/sys/vm/drop_caches; pg_checksums --check --pgdata /mnt/data; "
                      "umount /mnt; e2fsck -fn /dev/vdb", SETUP_TIMEOUT_S)
    assert guest.find_io_errors() == []
