"""Uses three endpoints through python-etcd3, which speaks gRPC, and the last through etcd3gw, which speaks JSON."""
import os
import sys
from concurrent.futures import ThreadPoolExecutor

import etcd3
import etcd3gw
from google.protobuf.internal import api_implementation

LONG_TTL = 600

clients = [etcd3.client(*endpoint.split(":")) for endpoint in sys.argv[1:]]
grpc, second, third = clients
gateway = etcd3gw.Etcd3Client(*sys.argv[-1].split(":"), api_path="/v3/")


def on_every_client(work):
    with ThreadPoolExecutor(len(clients)) as pool:
        list(pool.map(work, clients))


def headers():
    put = grpc.put("py/h", "1")
    _, found = second.get("py/h")
    for header in put.header, found.response_header:
        assert header.revision == found.mod_revision, header
        assert header.cluster_id and header.member_id and header.raft_term, header


def watches():
    start = grpc.put("py/w/a", "1").header.revision
    events, cancel = second.watch_prefix("py/w/", start_revision=start, prev_kv=True)
    assert gateway.get("py/w/a") == [b"1"]
    assert gateway.replace("py/w/a", "1", "2")
    assert not grpc.replace("py/w/a", "1", "3")
    assert grpc.delete("py/w/a") and gateway.get("py/w/a") == []
    seen = [next(events) for _ in range(3)]
    assert [(type(e).__name__, e.value, e.mod_revision - start) for e in seen] == [
        ("PutEvent", b"1", 0), ("PutEvent", b"2", 1), ("DeleteEvent", b"", 2)], seen
    assert seen[2].prev_value == b"2"
    cancel()

    events, cancel = grpc.watch_prefix("py/now/")
    grpc.put("py/now/a", "1")
    assert gateway.replace("py/now/a", "1", "2")
    assert [next(events).value for _ in range(2)] == [b"1", b"2"]
    cancel()


def transactions():
    t = grpc.transactions
    nested = t.txn([t.version("py/t") == 0], [t.put("py/t", "0")], [])
    succeeded, responses = grpc.transaction([t.create("py/t") == 0], [nested, t.get("py/t")], [])
    assert succeeded and responses[0].response_txn.succeeded and responses[1][0][0] == b"0", responses
    succeeded, responses = second.transaction([t.value("py/t") == "other"], [], [t.get("py/t")])
    assert not succeeded and responses[0][0][0] == b"0", responses

    def increment(client):
        for _ in range(10):
            succeeded = False
            while not succeeded:
                value, found = client.get("py/t")
                unchanged = t.mod("py/t") == found.mod_revision
                succeeded, _ = client.transaction([unchanged], [t.put("py/t", str(int(value) + 1))], [])

    on_every_client(increment)
    assert third.transaction([t.value("py/t") == "30"], [], [])[0]


def leases():
    lease = grpc.lease(LONG_TTL)
    put = grpc.put("py/leased", "v", lease=lease)
    renewal = lease.refresh()[0]
    assert renewal.TTL == LONG_TTL and renewal.header.revision == put.header.revision, renewal
    assert lease.keys == [b"py/leased"] and lease.granted_ttl == LONG_TTL
    lease.revoke()
    assert second.get("py/leased") == (None, None)

    put = grpc.put("py/abandoned", "v", lease=grpc.lease(3))
    expiry = third.watch_once("py/abandoned", start_revision=put.header.revision + 1)
    assert isinstance(expiry, etcd3.events.DeleteEvent), expiry


def locks():
    held, rival = grpc.lock("py", ttl=LONG_TTL), second.lock("py", ttl=LONG_TTL)
    assert held.acquire() and not rival.acquire(timeout=0)
    assert held.is_acquired() and not rival.is_acquired() and not rival.release()
    assert held.refresh()[0].TTL == LONG_TTL
    assert held.release() and rival.acquire() and rival.release()

    held, rival = gateway.lock("json", ttl=LONG_TTL), gateway.lock("json", ttl=LONG_TTL)
    assert held.acquire() and not rival.acquire()
    assert held.refresh() == LONG_TTL
    assert held.release() and rival.acquire()


def cluster():
    assert grpc.status().version == gateway.status()["version"] == "3.7.4"
    assert len(list(grpc.members)) == len(gateway.members()) > 0


pure = os.environ.get("PROTOCOL_BUFFERS_PYTHON_IMPLEMENTATION") == "python"
assert (api_implementation.Type() == "python") == pure, api_implementation.Type()
for scenario in headers, watches, transactions, leases, locks, cluster:
    scenario()
print("all well")
