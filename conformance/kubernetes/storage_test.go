// Package kubernetes runs Kubernetes' storage conformance functions against Steadyhand: every
// one that the etcd3 package's own tests call, with the same arguments and feature gates.
package kubernetes

import (
	"context"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"k8s.io/apimachinery/pkg/util/wait"
	"k8s.io/apiserver/pkg/features"
	"k8s.io/apiserver/pkg/storage"
	"k8s.io/apiserver/pkg/storage/etcd3"
	etcdfeature "k8s.io/apiserver/pkg/storage/feature"
	st "k8s.io/apiserver/pkg/storage/testing"
	utilfeature "k8s.io/apiserver/pkg/util/feature"
	"k8s.io/component-base/featuregate"
	featuregatetesting "k8s.io/component-base/featuregate/testing"
	"k8s.io/klog/v2"

	"github.com/quarrystone/steadyhand/conformance/internal/target"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

func TestMain(m *testing.M) {
	klog.SetSlogLogger(slog.New(slog.DiscardHandler))
	localtest.Main(m)
}

type check func(context.Context, *testing.T, *fixture)

type checks map[string]check

func plain(run func(context.Context, *testing.T, storage.Interface)) check {
	return func(ctx context.Context, t *testing.T, f *fixture) { run(ctx, t, f) }
}

func hooked(run func(context.Context, *testing.T, st.InterfaceWithPrefixTransformer)) check {
	return func(ctx context.Context, t *testing.T, f *fixture) { run(ctx, t, f) }
}

// run runs each check with each client, on a new cluster every time. Feature gates are global,
// so only checks that leave them alone may run in parallel.
func (cs checks) run(t *testing.T, parallel bool, opts target.Options) {
	for name, check := range cs {
		for _, kind := range []target.Client{target.Stock, target.Native} {
			t.Run(name+"/"+string(kind), func(t *testing.T) {
				if parallel {
					t.Parallel()
				}
				check(t.Context(), t, newFixture(t, kind, opts))
			})
		}
	}
}

func (cs checks) runParallel(t *testing.T) { cs.run(t, true, target.Options{}) }

func setGate(t *testing.T, feature featuregate.Feature, on bool) {
	featuregatetesting.SetFeatureGateDuringTest(t, utilfeature.DefaultFeatureGate, feature, on)
}

// Its object has a lease of one second, which would expire while its parallel subtests queued
// behind other checks.
func TestGet(t *testing.T) { checks{"Get": plain(st.RunTestGet)}.run(t, false, target.Options{}) }

func TestObjects(t *testing.T) {
	checks{
		"CreateWithTTL":                              plain(st.RunTestCreateWithTTL),
		"CreateWithKeyExist":                         plain(st.RunTestCreateWithKeyExist),
		"KeySchema":                                  plain(st.RunTestKeySchema),
		"UnconditionalDelete":                        plain(st.RunTestUnconditionalDelete),
		"ConditionalDelete":                          plain(st.RunTestConditionalDelete),
		"DeleteWithSuggestion":                       plain(st.RunTestDeleteWithSuggestion),
		"DeleteWithSuggestionAndConflict":            plain(st.RunTestDeleteWithSuggestionAndConflict),
		"DeleteWithSuggestionOfDeletedObject":        plain(st.RunTestDeleteWithSuggestionOfDeletedObject),
		"ValidateDeletionWithSuggestion":             plain(st.RunTestValidateDeletionWithSuggestion),
		"ValidateDeletionWithOnlySuggestionValid":    plain(st.RunTestValidateDeletionWithOnlySuggestionValid),
		"DeleteWithConflict":                         plain(st.RunTestDeleteWithConflict),
		"PreconditionalDeleteWithSuggestion":         plain(st.RunTestPreconditionalDeleteWithSuggestion),
		"PreconditionalDeleteWithOnlySuggestionPass": plain(st.RunTestPreconditionalDeleteWithOnlySuggestionPass),
		"GuaranteedUpdateWithTTL":                    plain(st.RunTestGuaranteedUpdateWithTTL),
		"GuaranteedUpdateWithConflict":               plain(st.RunTestGuaranteedUpdateWithConflict),
		"GuaranteedUpdateWithSuggestionAndConflict":  plain(st.RunTestGuaranteedUpdateWithSuggestionAndConflict),
		"GuaranteedUpdateChecksStoredData":           hooked(st.RunTestGuaranteedUpdateChecksStoredData),
		"TransformationFailure":                      hooked(st.RunTestTransformationFailure),
		"Create": func(ctx context.Context, t *testing.T, f *fixture) {
			st.RunTestCreate(ctx, t, f, f.checkStored)
		},
		"GuaranteedUpdate": func(ctx context.Context, t *testing.T, f *fixture) {
			st.RunTestGuaranteedUpdate(ctx, t, f, f.checkStored)
		},
		"Stats": func(ctx context.Context, t *testing.T, f *fixture) {
			st.RunTestStats(ctx, t, f, f.codec, f.transformer, false)
		},
		"StatsWithSizes": func(ctx context.Context, t *testing.T, f *fixture) {
			if err := f.EnableResourceSizeEstimation(f.keys); err != nil {
				t.Fatal(err)
			}
			st.RunTestStats(ctx, t, f, f.codec, f.transformer, true)
		},
	}.runParallel(t)
}

func TestLists(t *testing.T) {
	setGate(t, features.ListFromCacheSnapshot, true)
	checks{
		"ListPaging":               plain(st.RunTestListPaging),
		"GetListRecursivePrefix":   plain(st.RunTestGetListRecursivePrefix),
		"NamespaceScopedList":      plain(st.RunTestNamespaceScopedList),
		"ListResourceVersionMatch": hooked(st.RunTestListResourceVersionMatch),
		"GetListNonRecursive": func(ctx context.Context, t *testing.T, f *fixture) {
			st.RunTestGetListNonRecursive(ctx, t, f.bumpRevision, f)
		},
		"CompactRevision": func(ctx context.Context, t *testing.T, f *fixture) {
			st.RunTestCompactRevision(ctx, t, f, f.bumpRevision, f.compact)
		},
		"ListInconsistentContinuation": func(ctx context.Context, t *testing.T, f *fixture) {
			st.RunTestListInconsistentContinuation(ctx, t, f, f.compact)
		},
	}.runParallel(t)
}

func TestListsMakeNoExtraCalls(t *testing.T) {
	// With this gate the compactor makes a read of its own after a second, which would be counted.
	setGate(t, features.ListFromCacheSnapshot, false)
	checks{
		"ListContinuation": func(ctx context.Context, t *testing.T, f *fixture) {
			st.RunTestListContinuation(ctx, t, f, f.checkCalls)
		},
		"ListPaginationRareObject": func(ctx context.Context, t *testing.T, f *fixture) {
			st.RunTestListPaginationRareObject(ctx, t, f, f.checkCalls)
		},
		"ListContinuationWithFilter": func(ctx context.Context, t *testing.T, f *fixture) {
			st.RunTestListContinuationWithFilter(ctx, t, f, f.checkCalls)
		},
	}.runParallel(t)
}

func TestWatches(t *testing.T) {
	checks{
		"Watch":                                  plain(st.RunTestWatch),
		"ClusterScopedWatch":                     plain(st.RunTestClusterScopedWatch),
		"NamespaceScopedWatch":                   plain(st.RunTestNamespaceScopedWatch),
		"DeleteTriggerWatch":                     plain(st.RunTestDeleteTriggerWatch),
		"WatchFromNonZero":                       plain(st.RunTestWatchFromNonZero),
		"DelayedWatchDelivery":                   plain(st.RunTestDelayedWatchDelivery),
		"WatchContextCancel":                     plain(st.RunTestWatchContextCancel),
		"WatcherTimeout":                         plain(st.RunTestWatcherTimeout),
		"WatchDeleteEventObjectHaveLatestRV":     plain(st.RunTestWatchDeleteEventObjectHaveLatestRV),
		"WatchInitializationSignal":              plain(st.RunTestWatchInitializationSignal),
		"SendInitialEventsBackwardCompatibility": plain(st.RunSendInitialEventsBackwardCompatibility),
		"WatchError":                             hooked(st.RunTestWatchError),
		"WatchErrorIsBlockingFurtherEvents":      hooked(st.RunWatchErrorIsBlockingFurtherEvents),
		"WatchFromZero": func(ctx context.Context, t *testing.T, f *fixture) {
			st.RunTestWatchFromZero(ctx, t, f, f.compact)
		},
	}.runParallel(t)
}

func TestProgressNotices(t *testing.T) {
	checks{
		"VersionIsTrusted": func(ctx context.Context, t *testing.T, _ *fixture) {
			err := wait.PollUntilContextTimeout(ctx, 10*time.Millisecond, wait.ForeverTestTimeout, true, func(context.Context) (bool, error) {
				return etcdfeature.DefaultFeatureSupportChecker.Supports(storage.RequestWatchProgress), nil
			})
			if err != nil {
				t.Errorf("Kubernetes will not request progress: %v", err)
			}
		},
		"ProgressNotify": func(ctx context.Context, t *testing.T, f *fixture) {
			st.RunOptionalTestProgressNotify(ctx, t, f, f.bumpRevision)
		},
		"WatchDispatchBookmarkEvents": func(ctx context.Context, t *testing.T, f *fixture) {
			st.RunTestWatchDispatchBookmarkEvents(ctx, t, f, false)
		},
	}.run(t, true, target.Options{ProgressInterval: time.Second})
}

func TestCorruptObjects(t *testing.T) {
	setGate(t, features.AllowUnsafeMalformedObjectDeletion, true)
	checks{
		"DeleteWithConflictAndMissingExpectedError": func(ctx context.Context, t *testing.T, f *fixture) {
			st.RunTestDeleteWithConflictAndMissingExpectedTransformOrDecodeError(ctx, t, f, f.codec.setBroken)
		},
		"DeleteExpectedTransformError": func(ctx context.Context, t *testing.T, f *fixture) {
			st.RunTestDeleteExpectedTransformOrDecodeError(ctx, t, f, f.transformer.setBroken)
		},
		"DeleteExpectedDecodeError": func(ctx context.Context, t *testing.T, f *fixture) {
			st.RunTestDeleteExpectedTransformOrDecodeError(ctx, t, f, f.codec.setBroken)
		},
		"DeleteWithSuggestionAndMissingExpectedError": func(ctx context.Context, t *testing.T, f *fixture) {
			st.RunTestDeleteWithSuggestionAndMissingExpectedTransformOrDecodeError(ctx, t, f)
		},
		"GetListWithErrorAggregation": func(ctx context.Context, t *testing.T, f *fixture) {
			f.Interface = etcd3.NewStoreWithUnsafeCorruptObjectDeletion(f.Interface, pods)
			st.RunTestGetListWithErrorAggregation(ctx, t, f, corruptObjectError())
		},
		"WatchWithUnsafeDelete": func(ctx context.Context, t *testing.T, f *fixture) {
			st.RunTestWatchWithUnsafeDelete(ctx, t, f, corruptObjectError())
		},
	}.runParallel(t)
}

func TestCorruptObjectsWithoutUnsafeDeletion(t *testing.T) {
	setGate(t, features.AllowUnsafeMalformedObjectDeletion, false)
	checks{
		"GetListWithoutErrorAggregation": func(ctx context.Context, t *testing.T, f *fixture) {
			st.RunTestGetListWithoutErrorAggregation(ctx, t, f, corruptObjectError())
		},
	}.runParallel(t)
}

// withAndWithoutRangeStream covers both of the ways in which Kubernetes reads a long list.
func withAndWithoutRangeStream(t *testing.T, test func(t *testing.T, streaming bool)) {
	for _, on := range []bool{false, true} {
		t.Run(fmt.Sprintf("RangeStream=%t", on), func(t *testing.T) {
			setGate(t, features.EtcdRangeStream, on)
			t.Cleanup(func() {
				if on && !etcdfeature.DefaultFeatureSupportChecker.Supports(storage.RangeStream) {
					t.Error("Kubernetes fell back from RangeStream")
				}
			})
			test(t, on)
		})
	}
}

func TestWholeLists(t *testing.T) {
	withAndWithoutRangeStream(t, func(t *testing.T, streaming bool) {
		checks{
			"List": func(ctx context.Context, t *testing.T, f *fixture) {
				st.RunTestList(ctx, t, f, f.compact, false, f.lists)
				if n := f.kvCalls.GetStreamReadsAndReset(); (n > 0) != streaming {
					t.Errorf("%d lists were streamed", n)
				}
			},
			"ConsistentList": func(ctx context.Context, t *testing.T, f *fixture) {
				st.RunTestConsistentList(ctx, t, f, f.bumpRevision, false, true, false)
			},
		}.runParallel(t)
	})
}

func TestWatchLists(t *testing.T) {
	withAndWithoutRangeStream(t, func(t *testing.T, _ bool) {
		checks{
			"WatchSemantics":                     plain(st.RunWatchSemantics),
			"WatchSemanticInitialEventsExtended": plain(st.RunWatchSemanticInitialEventsExtended),
			"WatchListMatchSingle":               plain(st.RunWatchListMatchSingle),
			"WatchSemanticsWithConcurrentDecode": func(ctx context.Context, t *testing.T, f *fixture) {
				setGate(t, features.ConcurrentWatchObjectDecode, true)
				st.RunWatchSemantics(ctx, t, f)
			},
		}.run(t, false, target.Options{})
	})
}
