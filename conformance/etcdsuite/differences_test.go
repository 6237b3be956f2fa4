package etcdsuite

import "regexp"

// differences are the cases that must fail against Steadyhand. Each was read, and is explained in
// ../README.md too. The first entry that matches a case is the one that counts.
var differences = []difference{
	{
		name:    "auto-TLS",
		reason:  "--auto-tls and --peer-auto-tls are not implemented, so the cluster does not start",
		cases:   regexp.MustCompile(`/PeerAutoTLS`),
		symptom: "auto-tls is refused",
	},
	{
		name: "early change of members",
		reason: "etcd refuses a change until its members have been connected for five seconds, and the test requires " +
			"that refusal. Steadyhand refuses only a change that would cost the quorum",
		cases: regexp.MustCompile(
			`^TestMember(Add/(Not)?Learner|Remove)/StrictReconfigCheck/NoWaitForQuorum/PeerTLS_and_ClientTLS$`),
		symptom: "An error is expected but got nil",
	},
	{
		name: "quota",
		reason: "the test overwrites one key until etcd's file of old revisions is full. Steadyhand's quota counts " +
			"current keys and values, and history is trimmed apart from it, so the test runs out of time",
		cases:   regexp.MustCompile(`^TestAlarm$`),
		symptom: "context deadline exceeded",
	},
}

// unanswerable is the one test that is run only against etcd. It looks for a debug line of Go's HTTP/2
// library in the server's log. Steadyhand logs no such line, and the test panics soon after its first
// case has given up waiting.
const unanswerable = "TestAuthority"
