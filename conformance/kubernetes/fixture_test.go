package kubernetes

import (
	"bytes"
	"context"
	"errors"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	etcdkube "go.etcd.io/etcd/client/v3/kubernetes"
	"k8s.io/apimachinery/pkg/api/apitesting"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/runtime/serializer"
	utilruntime "k8s.io/apimachinery/pkg/util/runtime"
	"k8s.io/apimachinery/pkg/util/wait"
	"k8s.io/apiserver/pkg/apis/example"
	examplev1 "k8s.io/apiserver/pkg/apis/example/v1"
	"k8s.io/apiserver/pkg/features"
	"k8s.io/apiserver/pkg/storage"
	"k8s.io/apiserver/pkg/storage/etcd3"
	etcdfeature "k8s.io/apiserver/pkg/storage/feature"
	storagetesting "k8s.io/apiserver/pkg/storage/testing"
	"k8s.io/apiserver/pkg/storage/value"
	utilfeature "k8s.io/apiserver/pkg/util/feature"
	"k8s.io/utils/clock"

	"github.com/quarrystone/steadyhand/conformance/internal/target"
)

const (
	valuePrefix = "test!" // what the storage tests expect stored values to start with
	keyPrefix   = "/pods/"
	maxPageSize = 10000 // of the storage layer's lists
)

var (
	pods         = schema.GroupResource{Resource: "pods"}
	errSynthetic = errors.New("synthetic error")
)

// A fixture is Kubernetes' real etcd3 storage layer on a cluster of its own, with the hooks
// that the storage tests ask for.
type fixture struct {
	storage.Interface
	client      *clientv3.Client
	kvCalls     *storagetesting.KVRecorder
	lists       *storagetesting.KubernetesRecorder
	codec       *breakableCodec
	prefixer    *storagetesting.PrefixTransformer
	transformer *swappableTransformer
}

func newFixture(t *testing.T, kind target.Client, opts target.Options) *fixture {
	scheme := runtime.NewScheme()
	metav1.AddToGroupVersion(scheme, metav1.SchemeGroupVersion)
	utilruntime.Must(example.AddToScheme(scheme))
	utilruntime.Must(examplev1.AddToScheme(scheme))
	f := &fixture{
		client:      kind.Connect(t, target.Steadyhand(t, opts)),
		codec:       &breakableCodec{Codec: apitesting.TestCodec(serializer.NewCodecFactory(scheme), examplev1.SchemeGroupVersion)},
		prefixer:    storagetesting.NewPrefixTransformer([]byte(valuePrefix), false),
		transformer: new(swappableTransformer),
	}
	f.transformer.swap(f.prefixer)

	// Kubernetes checks a client's endpoints in goroutines that race on a shared back-off. So it
	// gets a client that lists none, and then each endpoint on its own.
	kube := &etcdkube.Client{Client: clientv3.NewCtxClient(t.Context())}
	kube.Lease, kube.Watcher = f.client.Lease, f.client.Watcher
	for _, endpoint := range f.client.Endpoints() {
		etcdfeature.DefaultFeatureSupportChecker.CheckClient(t.Context(), oneEndpoint{f.client, endpoint}, storage.RequestWatchProgress)
	}
	f.lists = storagetesting.NewKubernetesRecorder(kube)
	f.kvCalls = storagetesting.NewKVRecorder(f.client.KV, f.lists)
	kube.KV, kube.Kubernetes = f.kvCalls, f.lists

	compactor := etcd3.NewCompactor(kube.Client, 0, clock.RealClock{}, nil)
	t.Cleanup(compactor.Stop)
	leases := etcd3.NewDefaultLeaseManagerConfig()
	leases.ReuseDurationSeconds = 1
	versioner := storage.APIObjectVersioner{}
	store, err := etcd3.New(kube, compactor, f.codec,
		func() runtime.Object { return &example.Pod{} }, func() runtime.Object { return &example.PodList{} },
		"", keyPrefix, pods, f.transformer, leases, etcd3.NewDefaultDecoder(f.codec, versioner), versioner)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(store.Close)
	f.Interface = store
	return f
}

type oneEndpoint struct {
	*clientv3.Client
	endpoint string
}

func (c oneEndpoint) Endpoints() []string { return []string{c.endpoint} }

func (f *fixture) UpdatePrefixTransformer(modify storagetesting.PrefixTransformerModifier) (undo func()) {
	return f.transformer.swap(modify(new(*f.prefixer)))
}

func (f *fixture) UpdateTransformer(modify storagetesting.TransformerModifier) (undo func()) {
	return f.transformer.swap(modify(*f.transformer.current.Load()))
}

// checkStored reads a key behind the storage layer's back.
func (f *fixture) checkStored(ctx context.Context, t *testing.T, key string) {
	resp, err := f.client.Get(ctx, key)
	if err != nil || len(resp.Kvs) != 1 {
		t.Fatalf("Get(%q) = %v, %v", key, resp, err)
	}
	obj, err := runtime.Decode(f.codec, bytes.TrimPrefix(resp.Kvs[0].Value, []byte(valuePrefix)))
	if err != nil {
		t.Fatal(err)
	}
	if pod := obj.(*example.Pod); pod.ResourceVersion != "" || pod.GetSelfLink() != "" {
		t.Errorf("stored with a resource version or a self link: %v", pod)
	}
}

// checkCalls checks that a list read no more than it had to. The storage layer doubles the
// size of each page.
func (f *fixture) checkCalls(t *testing.T, pageSize, objects uint64) {
	if got := f.prefixer.GetReadsAndReset(); got != objects {
		t.Errorf("decoded %d objects, want %d", got, objects)
	}
	want := uint64(1)
	for read := uint64(1); pageSize != 0 && read < objects; want++ {
		pageSize = min(2*pageSize, maxPageSize)
		read += pageSize
	}
	if got := f.kvCalls.GetReadsAndReset() + f.kvCalls.GetStreamReadsAndReset(); got != want {
		t.Errorf("made %d reads, want %d", got, want)
	}
}

func (f *fixture) bumpRevision(ctx context.Context, t *testing.T) int64 {
	resp, err := f.client.Put(ctx, "increaseRV", "ok")
	if err != nil {
		t.Fatal(err)
	}
	return resp.Header.Revision
}

// compact does what the API server's compactor does, and waits for the store to notice.
func (f *fixture) compact(ctx context.Context, t *testing.T, resourceVersion string) {
	rev, err := strconv.ParseInt(resourceVersion, 10, 64)
	if err != nil {
		t.Fatal(err)
	}
	version, _, compacted, err := etcd3.Compact(ctx, f.client, 0, rev)
	if err == nil && compacted != rev {
		_, _, _, err = etcd3.Compact(ctx, f.client, version, rev)
	}
	if err == nil && utilfeature.DefaultFeatureGate.Enabled(features.ListFromCacheSnapshot) {
		err = wait.PollUntilContextTimeout(ctx, 100*time.Millisecond, wait.ForeverTestTimeout, false,
			func(context.Context) (bool, error) { return f.CompactRevision() == rev, nil })
	}
	if err != nil {
		t.Fatal(err)
	}
}

func (f *fixture) keys(ctx context.Context) (keys []string, err error) {
	resp, err := f.client.Get(ctx, keyPrefix, clientv3.WithPrefix(), clientv3.WithKeysOnly())
	if err != nil {
		return nil, err
	}
	for _, kv := range resp.Kvs {
		keys = append(keys, string(kv.Key))
	}
	return keys, nil
}

// corruptObjectError returns the storage layer's unexported error for a damaged value.
func corruptObjectError() error {
	broken := new(swappableTransformer)
	broken.setBroken(true)
	_, _, err := etcd3.WithCorruptObjErrorHandlingTransformer(broken).TransformFromStorage(context.Background(), nil, nil)
	return err
}

// A swappableTransformer lets a test change the transformer of a store that is running.
type swappableTransformer struct {
	current atomic.Pointer[value.Transformer]
	broken  atomic.Bool
}

func (s *swappableTransformer) swap(next value.Transformer) (undo func()) {
	previous := s.current.Swap(&next)
	return func() { s.current.Store(previous) }
}

func (s *swappableTransformer) setBroken(on bool) { s.broken.Store(on) }

func (s *swappableTransformer) TransformFromStorage(ctx context.Context, data []byte, c value.Context) ([]byte, bool, error) {
	if s.broken.Load() {
		return nil, false, errors.New("bits flipped")
	}
	return (*s.current.Load()).TransformFromStorage(ctx, data, c)
}

func (s *swappableTransformer) TransformToStorage(ctx context.Context, data []byte, c value.Context) ([]byte, error) {
	return (*s.current.Load()).TransformToStorage(ctx, data, c)
}

type breakableCodec struct {
	runtime.Codec
	broken atomic.Bool
}

func (c *breakableCodec) setBroken(on bool) { c.broken.Store(on) }

func (c *breakableCodec) Decode(data []byte, defaults *schema.GroupVersionKind, into runtime.Object) (runtime.Object, *schema.GroupVersionKind, error) {
	if c.broken.Load() {
		return nil, nil, errSynthetic
	}
	return c.Codec.Decode(data, defaults, into)
}
