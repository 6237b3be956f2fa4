// Package s3test is an object store in memory, for tests. It has as much of S3's API as package bucket uses, and faults on demand.
//
// Like S3, it checks the MD5 sum of an upload that has one. It ignores signatures and the bucket's name.
package s3test

import (
	"bytes"
	"cmp"
	"crypto/md5" //nolint:gosec // S3's API prescribes it.
	"encoding/base64"
	"fmt"
	"html"
	"io"
	"maps"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// A Fault is what becomes of one request.
type Fault int

const (
	None    Fault = iota
	Lose          // It is read, and then neither carried out nor answered.
	Flip          // One bit of its body changes on the way.
	Cut           // The connection breaks halfway through the answer.
	Refuse        // It fails for good, as in a bucket that is full.
	Expired       // It fails for its credentials.
)

// A Store is an http.Handler. Set its fields before the first request.
type Store struct {
	// Fault, unless nil, judges each request, and may take its time. The name is empty for a listing.
	Fault func(method, name string) Fault
	// Page is the most names in one answer, or zero for 1,000.
	Page int
	// Tidy has it clean the names of objects like paths, but not the prefixes of listings, as SeaweedFS does.
	Tidy bool

	mu      sync.Mutex
	objects map[string][]byte
	names   []string // sorted
	uploads []map[int][]byte
}

// Put makes an object without a request.
func (s *Store) Put(name string, data []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.put(name, data)
}

func (s *Store) put(name string, data []byte) {
	if i, found := slices.BinarySearch(s.names, name); !found {
		s.names = slices.Insert(s.names, i, name)
	}
	if s.objects == nil {
		s.objects = map[string][]byte{}
	}
	s.objects[name] = data
}

func (s *Store) ServeHTTP(w http.ResponseWriter, req *http.Request) {
	_, name, _ := strings.Cut(strings.TrimPrefix(req.URL.Path, "/"), "/")
	if s.Tidy && name != "" {
		name = path.Clean(name)
	}
	body, err := io.ReadAll(req.Body)
	if err != nil {
		return
	}
	fault := None
	if s.Fault != nil {
		fault = s.Fault(req.Method, name)
	}
	if fault == Flip && len(body) > 0 && req.Method == http.MethodPut {
		body[len(body)/2] ^= 1
	}
	var status int
	var answer []byte
	switch sum := req.Header.Get("Content-Md5"); {
	case fault == Lose:
		<-req.Context().Done()
		return
	case fault == Refuse:
		status, answer = failure(http.StatusBadRequest, "QuotaExceeded")
	case fault == Expired:
		status, answer = failure(http.StatusBadRequest, "ExpiredToken")
	case sum != "" && sum != digest(body):
		status, answer = failure(http.StatusBadRequest, "BadDigest")
	default:
		status, answer = s.answer(req, name, body, w.Header())
	}
	w.Header().Set("Content-Length", strconv.Itoa(len(answer)))
	w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
	w.WriteHeader(status)
	if fault == Cut {
		answer = answer[:len(answer)/2]
	}
	_, _ = w.Write(answer) // The client notices.
}

func digest(data []byte) string {
	sum := md5.Sum(data) //nolint:gosec // as above
	return base64.StdEncoding.EncodeToString(sum[:])
}

func failure(status int, code string) (int, []byte) {
	return status, fmt.Appendf(nil, "<Error><Code>%s</Code><Message>%[1]s</Message></Error>", code)
}

func (s *Store) answer(req *http.Request, name string, body []byte, header http.Header) (status int, _ []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	query := req.URL.Query()
	data, found := s.objects[name]
	switch {
	case name == "":
		return http.StatusOK, s.list(query)
	case query.Has("uploads"):
		s.uploads = append(s.uploads, map[int][]byte{})
		return http.StatusOK, fmt.Appendf(nil, "<InitiateMultipartUploadResult><UploadId>%d</UploadId></InitiateMultipartUploadResult>", len(s.uploads)-1)
	case query.Has("uploadId"):
		return http.StatusOK, s.upload(req.Method, name, query, body)
	case req.Method == http.MethodPut:
		s.put(name, body)
		return http.StatusOK, nil
	case req.Method == http.MethodDelete:
		delete(s.objects, name)
		s.names = slices.DeleteFunc(s.names, func(other string) bool { return other == name })
		return http.StatusNoContent, nil
	case !found:
		return failure(http.StatusNotFound, "NoSuchKey")
	}
	tag := strconv.Quote(digest(data))
	header.Set("ETag", tag)
	if cmp.Or(req.Header.Get("If-Match"), tag) != tag {
		return failure(http.StatusPreconditionFailed, "PreconditionFailed")
	}
	var first int
	if _, err := fmt.Sscanf(req.Header.Get("Range"), "bytes=%d-", &first); err != nil {
		return http.StatusOK, data
	}
	header.Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", first, len(data)-1, len(data)))
	return http.StatusPartialContent, data[first:]
}

// upload adds a part, or joins them all. An upload that is aborted just stays.
func (s *Store) upload(method, name string, query url.Values, body []byte) (answer []byte) {
	id, _ := strconv.Atoi(query.Get("uploadId"))
	parts := s.uploads[id]
	switch method {
	case http.MethodPut:
		number, _ := strconv.Atoi(query.Get("partNumber"))
		parts[number] = body
	case http.MethodPost:
		var whole []byte
		for _, number := range slices.Sorted(maps.Keys(parts)) {
			whole = append(whole, parts[number]...)
		}
		s.put(name, whole)
		answer = []byte("<CompleteMultipartUploadResult><Bucket>bucket</Bucket></CompleteMultipartUploadResult>")
	}
	return answer
}

func (s *Store) list(query url.Values) []byte {
	prefix, out := query.Get("prefix"), bytes.NewBufferString("<ListBucketResult>")
	next := max(prefix, query.Get("continuation-token"), query.Get("start-after")+"\x00")
	for count := 0; ; count++ {
		i, _ := slices.BinarySearch(s.names, next)
		if i == len(s.names) || !strings.HasPrefix(s.names[i], prefix) {
			break
		}
		name := s.names[i]
		if count == cmp.Or(s.Page, 1000) {
			fmt.Fprintf(out, "<IsTruncated>true</IsTruncated><NextContinuationToken>%s</NextContinuationToken>", html.EscapeString(name))
			break
		}
		if folder, _, inFolder := strings.Cut(name[len(prefix):], "/"); inFolder {
			fmt.Fprintf(out, "<CommonPrefixes><Prefix>%s/</Prefix></CommonPrefixes>", html.EscapeString(prefix+folder))
			next = prefix + folder + string(rune('/'+1))
		} else {
			fmt.Fprintf(out, "<Contents><Key>%s</Key><Size>%d</Size></Contents>", html.EscapeString(name), len(s.objects[name]))
			next = name + "\x00"
		}
	}
	return append(out.Bytes(), "</ListBucketResult>"...)
}

// Env returns the environment that leads to a store at a URL.
func Env(url string) map[string]string {
	return map[string]string{"AWS_ENDPOINT_URL": url, "AWS_ACCESS_KEY_ID": "test-id", "AWS_SECRET_ACCESS_KEY": "test-secret", "AWS_REGION": "test"}
}
