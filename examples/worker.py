"""Usage: worker.py QUEUE unix:///path/of/relay | IP:PORT[,IP:PORT...]"""
import json, os, sys, threading, time

# While every call fails at once, nothing but this poll completes new connections.
os.environ.setdefault("GRPC_CLIENT_CHANNEL_BACKUP_POLL_INTERVAL_MS", "100")
import etcd3

queue, endpoints = sys.argv[1:]
options = {}
if "," in endpoints:  # with no relay
    endpoints = "ipv4:" + endpoints
    options = {
        "grpc.service_config": json.dumps({
            "loadBalancingConfig": [{"round_robin": {}}],
            "healthCheckConfig": {"serviceName": "steadyhand.NotSlow"},
        }),
        "grpc.keepalive_time_ms": 1000,
        "grpc.keepalive_timeout_ms": 1000,
        "grpc.max_reconnect_backoff_ms": 2000,
        "grpc.http2.max_pings_without_data": 0,
    }
host, port = endpoints.rsplit(":", 1)  # The library joins them again.
etcd = etcd3.client(host, port, timeout=3, grpc_options=options.items())
# Renewals take their own turns among the endpoints, so that a retry goes to the next.
renewer = etcd3.client(host, port, timeout=2, grpc_options=options.items())
txn = etcd.transactions


def retry(call):
    """Repeats a call until it is answered. One that failed may have been applied."""
    while True:
        try:
            return call()
        except (etcd3.exceptions.ConnectionFailedError, etcd3.exceptions.ConnectionTimeoutError,
                etcd3.exceptions.WatchTimedOut) as error:
            print("failed", repr(error), flush=True)
            time.sleep(0.05)


def keep_alive():
    try:
        while retry(lease.refresh)[0].TTL > 0:
            time.sleep(2)
    finally:
        print("lost the lease", flush=True)
        os._exit(1)


def try_lock():
    etcd.put_if_not_exists(lock, str(lease.id), lease)
    return etcd.get(lock)[0] == str(lease.id).encode()


def finish(job):
    """Deletes a job, unless it has changed or the lock has been lost."""
    swapped, _ = retry(lambda: etcd.transaction(
        compare=[txn.mod(job.key) == job.mod_revision, txn.value(lock) == str(lease.id)],
        success=[txn.delete(job.key)], failure=[]))
    print("done" if swapped else "skipped", job.key.decode(), flush=True)


def work():
    jobs = etcd.get_prefix_response(prefix)
    for job in jobs.kvs:
        finish(job)
    events, _ = etcd.watch_prefix(prefix, start_revision=jobs.header.revision + 1)
    for event in events:
        if isinstance(event, etcd3.events.PutEvent):
            finish(event)


lock, prefix = f"/locks/{queue}", f"/jobs/{queue}/"
lease = retry(lambda: renewer.lease(10))
threading.Thread(target=keep_alive, daemon=True).start()
while not retry(try_lock):
    time.sleep(1)
print("locked", lock, flush=True)
retry(work)
