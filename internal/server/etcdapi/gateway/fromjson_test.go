package gateway

import (
	"math/rand/v2"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

const plainTxn = `{"compare": [{"key":"aw==","result":"GREATER","target":"MOD","modRevision":"-7"}, {"value":""}],
	"success":[{"request_put":{"key":"aw==","value":"dmFsdWU+","lease":10,"prev_kv":true}},{"requestTxn":{"failure":[]}}],
	"failure":[{"request_range":{"range_end":"AA==","serializable":false,"limit":0}}]} `

func TestAPlainRequestIsReadAsProtojsonReadsIt(t *testing.T) {
	if !readPlain([]byte(plainTxn), new(pb.TxnRequest).ProtoReflect()) {
		t.Fatal("a plain request is left to the libraries")
	}
	insertions := []string{
		"", " ", "\n", "\n\n\n\n", "\f", ",", ":", `"`, `\`, "{", "}", "[", "]", "{},", "0", "-", "+", ".5", "e1", "=", "AAAA", "null", "true",
		"99999999999999999999", `"key":"",`, `"version":0,`, `"request_put":{},`, `"prevKv":false,`, `"other":1,`,
	}
	r := rand.New(rand.NewPCG(1, 2))
	for range 50_000 {
		text := []byte(plainTxn)
		for range r.IntN(3) {
			at := r.IntN(len(text) - 2)
			text = slices.Replace(text, at, at+r.IntN(3), []byte(insertions[r.IntN(len(insertions))])...)
		}
		got, want := new(pb.TxnRequest), new(pb.TxnRequest)
		if !readPlain(text, got.ProtoReflect()) {
			continue
		}
		if err := protojson.Unmarshal(text, want); err != nil || !proto.Equal(got, want) {
			t.Fatalf("%s\nis read as %v, and by protojson as %v, %v", text, got, want, err)
		}
	}
}
