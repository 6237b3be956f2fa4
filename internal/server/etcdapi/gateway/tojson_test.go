package gateway

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"
)

func responseTypes() (all []protoreflect.MessageDescriptor) {
	for _, sample := range []proto.Message{&pb.PutRequest{}, &v3lockpb.LockRequest{}, &v3electionpb.LeaderRequest{}} {
		services := sample.ProtoReflect().Descriptor().ParentFile().Services()
		for i := range services.Len() {
			for j := range services.Get(i).Methods().Len() {
				all = append(all, services.Get(i).Methods().Get(j).Output())
			}
		}
	}
	return all
}

// anyEncoding has fields in any order, any number of times, with zeros and unknown ones among them.
func anyEncoding(r *rand.Rand, of protoreflect.MessageDescriptor, depth int) (b []byte) {
	for range r.IntN(max(2*of.Fields().Len()-depth, 0) + 1) {
		switch f := of.Fields().Get(r.IntN(of.Fields().Len())); {
		case r.IntN(20) == 0:
			b = protowire.AppendFixed32(protowire.AppendTag(b, protowire.Number(1+r.IntN(30)), protowire.Fixed32Type), 1)
		case f.Message() != nil:
			b = protowire.AppendBytes(protowire.AppendTag(b, f.Number(), protowire.BytesType), anyEncoding(r, f.Message(), depth+1))
		case wireTypes[f.Kind()] == protowire.BytesType:
			text := strings.Repeat(string([]rune("?>\"é\\\x01<\n,")[:r.IntN(10)]), r.IntN(20))
			b = protowire.AppendString(protowire.AppendTag(b, f.Number(), protowire.BytesType), text)
		default:
			b = protowire.AppendVarint(protowire.AppendTag(b, f.Number(), protowire.VarintType), r.Uint64()>>(62*r.IntN(2)))
		}
	}
	return b
}

func TestEveryResponseBecomesTheJSONThatProtojsonWrites(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for _, of := range responseTypes() {
		for range 100 {
			encoded, decoded := anyEncoding(r, of, 0), dynamicpb.NewMessage(of)
			if r.IntN(10) == 0 {
				encoded = encoded[:r.IntN(len(encoded)+1)]
			}
			got, err := toJSON(of, encoded, "", "")
			if malformed := proto.Unmarshal(encoded, decoded) != nil; malformed != (err != nil) {
				t.Fatalf("%s %x gave the error %v", of.Name(), encoded, err)
			} else if malformed {
				continue
			}
			spaced, _ := protojson.MarshalOptions{UseProtoNames: true}.Marshal(decoded)
			var want bytes.Buffer
			if err := json.Compact(&want, spaced); err != nil || !bytes.Equal(got, want.Bytes()) {
				t.Fatalf("%s %x became\n%s and not\n%s", of.Name(), encoded, got, &want)
			}
		}
	}
}
