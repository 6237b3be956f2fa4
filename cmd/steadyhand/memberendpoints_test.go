package main

import (
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func TestARemovalNeverGivesUpTLSOrDialsThisMachine(t *testing.T) {
	members := []*pb.Member{
		{ClientURLs: []string{"http://127.0.0.1:2379", "http://a:2379", "https://a:2479"}},
		{ClientURLs: []string{"http://127.0.0.1:2379", "http://b:2379", "https://b:2479"}},
	}
	for _, c := range []struct {
		given   string
		withTLS bool
		added   []string
	}{
		{"https://a:2479", false, []string{"https://b:2479"}},
		{"a:2479", true, []string{"https://b:2479"}},
		{"a:2379", false, []string{"http://b:2379"}},
		{"localhost:1", false, []string{"http://127.0.0.1:2379", "http://a:2379", "http://b:2379"}},
	} {
		if got := withMembers([]string{c.given}, c.withTLS, members); !slices.Equal(got[1:], c.added) {
			t.Errorf("given %s, it would use %v", c.given, got)
		}
	}
}
