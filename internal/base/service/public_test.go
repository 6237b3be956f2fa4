package service

import "testing"

func TestAStrangerIsToldWhyAReplicaWaitsButNotTheNames(t *testing.T) {
	s := Status{
		Waiting: "waiting for r1, r10 and wait (at http://10.0.0.2:2380); ask r1.",
		Members: []Member{{ID: 0xa, Name: "r1"}, {ID: 0xb, Name: "r10"}, {ID: 0xc, Name: "wait", PeerURLs: []string{"http://10.0.0.2:2380"}}, {ID: 0xd}},
	}
	if got := s.PublicWaiting(); got != s.Waiting {
		t.Errorf("with authentication off, got %q", got)
	}
	s.AuthEnabled = true
	if got, want := s.Nameless().Waiting, "waiting for a, b and c (at c); ask a."; got != want || s.Members[0].Name != "r1" {
		t.Errorf("got %q, want %q", got, want)
	}
}
