"""Uses one replica through python-etcd3, which speaks gRPC, and another through etcd3gw, which speaks JSON."""
import sys

import etcd3
import etcd3gw

grpc = etcd3.client(*sys.argv[1].split(":"))
gateway = etcd3gw.Etcd3Client(*sys.argv[2].split(":"), api_path="/v3/")

events, cancel = grpc.watch_prefix("py/")
grpc.put("py/a", "1")
assert gateway.get("py/a") == [b"1"]
assert gateway.replace("py/a", "1", "2")
assert not grpc.replace("py/a", "1", "3")
assert [next(events).value for _ in range(2)] == [b"1", b"2"]
cancel()

lease = grpc.lease(600)
grpc.put("py/leased", "v", lease=lease)
assert lease.refresh()[0].TTL == 600
assert lease.keys == [b"py/leased"]
lease.revoke()
assert grpc.get("py/leased") == (None, None)

held, rival = gateway.lock("py", ttl=600), gateway.lock("py", ttl=600)
assert held.acquire() and not rival.acquire()
assert held.refresh() == 600
assert held.release() and rival.acquire()

assert grpc.status().version == gateway.status()["version"] == "3.7.4"
assert len(list(grpc.members)) == len(gateway.members()) > 0
assert grpc.delete("py/a") and gateway.get("py/a") == []
print("all well")
