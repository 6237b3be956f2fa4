package tools

import "testing"

func TestEtcdctlKeys(t *testing.T) {
	ctl := newEtcdctl(t)
	ctl.says(`^OK\n$`, "put", "a", "1")
	ctl.says(`^OK\na\n1\n$`, "put", "a", "2", "--prev-kv")
	ctl.says(`^OK\n$`, "put", "ab", "3")
	ctl.says(`^a\n2\nab\n3\n$`, "get", "a", "--prefix")
	ctl.says(`^a\n2\nab\n3\n$`, "get", "a", "--prefix", "--stream")
	ctl.says(`^a\n1\n$`, "get", "a", "--rev", "2")

	swap := ctl.given("value(\"a\") = \"2\"\n\nput a 4\n\nget a\n\n")
	swap.says(`^SUCCESS\n\nOK\n$`, "txn")
	swap.says(`^FAILURE\n\na\n4\n$`, "txn")

	ctl.says(`^compacted revision 4\n$`, "compact", "4")
	ctl.fails(`required revision has been compacted`, "get", "a", "--rev", "2")
	ctl.says(`^2\n$`, "del", "a", "--prefix")
	ctl.says(`^$`, "get", "a", "--prefix")
}

func TestEtcdctlWatch(t *testing.T) {
	ctl := newEtcdctl(t)
	ctl.says(`OK`, "put", "w/a", "1")
	watch := ctl.start("watch", "w/", "--prefix", "--rev", "1")
	watch.prints("PUT", "w/a", "1")
	ctl.says(`1`, "del", "w/a")
	watch.prints("DELETE", "w/a", "")
}

func TestEtcdctlLease(t *testing.T) {
	ctl := newEtcdctl(t)
	id := ctl.says(`^lease (\w+) granted with TTL\(600s\)`, "lease", "grant", "600")
	ctl.says(`OK`, "put", "leased", "v", "--lease", id)
	ctl.says(`found 1 leases\n`+id, "lease", "list")
	ctl.says(`keepalived with TTL\(600\)`, "lease", "keep-alive", "--once", id)
	ctl.says(`remaining\(\d+s\), attached keys\(\[leased\]\)`, "lease", "timetolive", "--keys", id)
	ctl.says(`revoked`, "lease", "revoke", id)
	ctl.says(`^$`, "get", "leased")
	ctl.fails(`requested lease not found`, "lease", "revoke", id)
}

func TestEtcdctlLockAndElect(t *testing.T) {
	ctl := newEtcdctl(t)
	line := ctl.start("watch", "l/", "--prefix", "--rev", "1")
	holder := ctl.start("lock", "l", "--ttl", "600")
	holder.prints(`l/\w+`)
	waiter := ctl.start("lock", "l", "--ttl", "600", "--", "echo", "locked")
	line.prints("PUT", `l/\w+`, "", "PUT", `l/\w+`, "")
	ctl.says(`"Count" : 2`, "get", "l/", "--prefix", "--count-only", "-w", "fields")
	holder.interrupt()
	waiter.prints("locked")

	first := ctl.start("elect", "e", "one")
	first.prints(`e/\w+`, "one")
	listener := ctl.start("elect", "--listen", "e")
	listener.prints(`e/\w+`, "one")
	second := ctl.start("elect", "e", "two")
	first.interrupt()
	second.prints(`e/\w+`, "two")
	listener.prints(`e/\w+`, "two")
}

func TestEtcdctlEndpoint(t *testing.T) {
	ctl := newEtcdctl(t)
	for _, endpoint := range ctl.endpoints {
		ctl.says(endpoint+` is healthy`, "endpoint", "health")
		ctl.says(endpoint+`, \w+, 3\.7\.4, `, "endpoint", "status")
		ctl.says(`Finished defragmenting etcd member\[`+endpoint, "defrag")
	}
}
