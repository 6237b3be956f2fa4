package robustness

import (
	"slices"
	"strings"
	"testing"

	"go.etcd.io/etcd/tests/v3/robustness/failpoint"
	"go.etcd.io/etcd/tests/v3/robustness/model"
	"go.etcd.io/etcd/tests/v3/robustness/validate"
	"go.uber.org/zap"
)

// TestValidatorsRejectWrongAnswers spoils the record of a real run in one place at a time. The
// validator that is responsible must object, and no other may.
func TestValidatorsRejectWrongAnswers(t *testing.T) {
	s := everydayScenario(t)
	s.Failpoint = failpoint.KillFailpoint
	r := run(t, s)
	check(t, r)
	if t.Failed() {
		return
	}

	// Responses are altered in place, and put back afterwards.
	expect := func(name string, r record, want ...string) {
		t.Run(name, func(t *testing.T) {
			err := r.validate(zap.NewNop())
			if err == nil || !slices.EqualFunc(strings.Split(err.Error(), "\n"), want, strings.HasPrefix) {
				t.Errorf("got %v, want %q", err, want)
			}
		})
	}
	wrong := model.ToValueOrHash("never written")

	response := r.laterWatchResponse(t)
	spoil(&response.Events, response.Events[1:], func() {
		expect("a lost event", r, "watch: Failure: broke Reliable")
	})
	spoil(&response.Events, slices.Concat(response.Events[:1], response.Events), func() {
		expect("a repeated event", r, "watch: Failure: broke Unique")
	})
	spoil(&response.Events[0].PrevValue.Value, wrong, func() {
		expect("a wrong previous value", r, "watch: Failure: incorrect event prevValue")
	})
	spoil(&r.keyRead(t, isStaleRead).Value, wrong, func() {
		expect("a wrong stale read", r, "stale reads: Failure: response didn't match")
	})
	isLatest := func(request model.EtcdRequest, _ model.MaybeEtcdResponse) bool { return request.Range.Revision == 0 }
	spoil(&r.keyRead(t, isLatest).Value, wrong, func() {
		expect("a wrong read", r, "linearization: Failure", "watch: skipped", "stale reads: skipped")
	})
	spoil(&r.committed, nil, func() {
		expect("no committed requests", r, "watch: skipped", "stale reads: skipped")
	})
}

// spoil gives a variable another value while f runs.
func spoil[T any](variable *T, value T, f func()) {
	original := *variable
	defer func() { *variable = original }()
	*variable = value
	f()
}

// laterWatchResponse finds a response that begins with an update, and has events on either side of it.
func (r record) laterWatchResponse(t *testing.T) *model.WatchResponse {
	for _, c := range r.clients {
		for _, watch := range c.Watch {
			for i := 1; i+1 < len(watch.Responses); i++ {
				before, after := watch.Responses[i-1].Events, watch.Responses[i+1].Events
				events := watch.Responses[i].Events
				if len(before) > 0 && len(after) > 0 && len(events) > 0 && events[0].PrevValue != nil {
					return &watch.Responses[i]
				}
			}
		}
	}
	t.Fatal("no watch had an update between other events")
	return nil
}

// keyRead finds a key that was returned by a read of the given kind.
func (r record) keyRead(t *testing.T, kind func(model.EtcdRequest, model.MaybeEtcdResponse) bool) *model.KeyValue {
	for _, c := range r.clients {
		for _, op := range c.KeyValue {
			request, response := op.Input.(model.EtcdRequest), op.Output.(model.MaybeEtcdResponse)
			if response.Range != nil && len(response.Range.KVs) > 0 && kind(request, response) {
				return &response.Range.KVs[0]
			}
		}
	}
	t.Fatal("no such read returned a key")
	return nil
}

func TestOnlySuccessPasses(t *testing.T) {
	success := validate.Result{Status: validate.Success}
	result := validate.RobustnessResult{Assumptions: success, Watch: success, Serializable: success}
	result.Linearization.Result = success
	if err := requireSuccess(result); err != nil {
		t.Fatal(err)
	}
	others := []validate.ResultStatus{validate.Unknown, validate.Failure, validate.Timeout, validate.DeadlineExceeded}
	validators := []*validate.Result{
		&result.Assumptions, &result.Linearization.Result, &result.Watch, &result.Serializable,
	}
	for i, v := range validators {
		for _, status := range others {
			spoil(&v.Status, status, func() {
				if requireSuccess(result) == nil {
					t.Errorf("validator %d passed with the status %q", i, status)
				}
			})
		}
	}
}
