package client

import (
	"bytes"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// A write sent by the short cut may be retried the long way, under the same identity.
func TestTheShortCutEncodesAsProtobufDoes(t *testing.T) {
	texts := []string{"", "k", "\x00\xff", strings.Repeat("v", 300)}
	for _, key := range texts {
		get := appendField(nil, keyField, key)
		if want := encode(&pb.RangeRequest{Key: []byte(key)}); !bytes.Equal(get, want) {
			t.Errorf("Get(%q) is %x, want %x", key, get, want)
		}
		for _, value := range texts {
			put := appendField(appendField(nil, keyField, key), valueField, value)
			if want := encode(&pb.PutRequest{Key: []byte(key), Value: []byte(value)}); !bytes.Equal(put, want) {
				t.Errorf("Put(%q, %q) is %x, want %x", key, value, put, want)
			}
		}
	}
}
