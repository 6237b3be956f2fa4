package h2

import (
	"strconv"
	"strings"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/metadata"
)

// MaxHeaderBytes bounds a call's headers, both as sent and decoded. Beyond it the connection fails.
const MaxHeaderBytes = 16 << 10

// A pseudoHeaders is a set of the fields whose names begin with a colon.
type pseudoHeaders uint8

const (
	pseudoMethod pseudoHeaders = 1 << iota
	pseudoScheme
	pseudoPath
	pseudoAuthority
)

// A request is the headers, or the trailers, of a call.
type request struct {
	stream             uint32
	ended              bool
	sentBytes, decoded int

	pseudo    pseudoHeaders
	regular   bool // a field without a colon has come
	malformed bool // by RFC 9113, sections 8.2 and 8.3

	method, path, timeout, encoding string
	etcdVersion                     string
	grpc, etcdClient                bool
	hasLength                       bool
	length                          int64
	metadata                        metadata.MD
}

// add takes the next field. The names that reach the metadata are lower-case ASCII, so that code
// which compares them exactly and code which folds case cannot disagree on what a call carries.
func (r *request) add(f hpack.HeaderField) {
	r.decoded += int(f.Size())
	switch {
	case r.decoded > MaxHeaderBytes || r.malformed:
	case !validValue(f.Value):
		r.malformed = true
	case f.IsPseudo():
		r.addPseudo(f.Name, f.Value)
	default:
		r.addRegular(f.Name, f.Value)
	}
}

func (r *request) addPseudo(name, value string) {
	var which pseudoHeaders
	switch name {
	case ":method":
		which, r.method = pseudoMethod, value
	case ":scheme":
		which = pseudoScheme
	case ":path":
		which, r.path = pseudoPath, value
	case ":authority":
		which = pseudoAuthority
	}
	r.malformed = which == 0 || r.pseudo&which != 0 || r.regular || value == "" && which != pseudoAuthority
	r.pseudo |= which
}

func (r *request) addRegular(name, value string) {
	r.regular = true
	switch name {
	case "content-type":
		r.grpc = strings.HasPrefix(value, "application/grpc")
	case "content-length":
		length, err := strconv.ParseUint(value, 10, 63)
		r.malformed = err != nil || r.hasLength && r.length != int64(length)
		r.hasLength, r.length = true, int64(length)
	case "grpc-timeout":
		r.timeout = value
	case "grpc-encoding":
		r.encoding = value
	case rpctypes.MetadataClientAPIVersionKey:
		r.etcdClient, r.etcdVersion = true, value
	case "te":
		r.malformed = !strings.EqualFold(value, "trailers")
	case "connection", "proxy-connection", "keep-alive", "transfer-encoding", "upgrade":
		r.malformed = true
	case "user-agent", "grpc-accept-encoding":
	default:
		r.malformed = !httpguts.ValidHeaderFieldName(name) || name != strings.ToLower(name)
		if r.metadata == nil {
			r.metadata = metadata.MD{}
		}
		r.metadata[name] = append(r.metadata[name], value)
	}
}

func validValue(value string) bool {
	blank := func(b byte) bool { return b == ' ' || b == '\t' }
	return value == "" || !blank(value[0]) && !blank(value[len(value)-1]) && httpguts.ValidHeaderFieldValue(value)
}

// validHeaders reports whether the fields may open a stream.
func (r *request) validHeaders() bool {
	if r.method == "CONNECT" {
		return !r.malformed && r.pseudo == pseudoMethod|pseudoAuthority
	}
	return !r.malformed && r.pseudo&^pseudoAuthority == pseudoMethod|pseudoScheme|pseudoPath
}

// validTrailers reports whether the fields may follow a request's data. They are then ignored.
func (r *request) validTrailers() bool { return !r.malformed && r.pseudo == 0 && r.ended }
