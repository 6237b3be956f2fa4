package robustness

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/etcd/tests/v3/robustness/model"
	"go.etcd.io/etcd/tests/v3/robustness/report"
	"go.etcd.io/etcd/tests/v3/robustness/validate"
	"go.uber.org/zap"
)

// searchTimeout bounds the search for a linearization. It is etcd's own figure.
const searchTimeout = 5 * time.Minute

// A record is all that the validators are given about one run.
type record struct {
	config    validate.Config
	clients   []report.ClientReport
	committed []model.EtcdRequest
	skipped   int // copies of commands that were in the log, and are not in committed
}

// validate runs etcd's validators, and returns an error unless each of them succeeded.
// They share a global deadline, so only one call may be under way.
func (r record) validate(log *zap.Logger) error {
	return requireSuccess(validate.ValidateAndReturnVisualize(log, r.config, r.clients, r.committed, searchTimeout))
}

// requireSuccess is stricter than the result's own Error, which passes a validator that never ran.
func requireSuccess(result validate.RobustnessResult) error {
	validators := []struct {
		name   string
		result validate.Result
	}{
		{"assumptions", result.Assumptions},
		{"linearization", result.Linearization.Result},
		{"watch", result.Watch},
		{"stale reads", result.Serializable},
	}
	var err error
	for _, v := range validators {
		switch v.result.Status {
		case validate.Success:
		case validate.Unknown:
			err = errors.Join(err, fmt.Errorf("%s: skipped", v.name))
		default:
			err = errors.Join(err, fmt.Errorf("%s: %s", v.name, v.result))
		}
	}
	return err
}

// counts says how much the validators had to check.
type counts struct {
	calls       int
	failed      map[string]int // of the calls, by error
	staleReads  int            // answered, and of a revision older than the latest
	compactions int            // that succeeded
	watches     int
	events      int
	committed   int
	skipped     int
}

func (r record) count() counts {
	n := counts{failed: map[string]int{}, committed: len(r.committed), skipped: r.skipped}
	for _, c := range r.clients {
		n.calls += len(c.KeyValue)
		n.watches += len(c.Watch)
		n.events += c.WatchEventCount()
		for _, op := range c.KeyValue {
			request, response := op.Input.(model.EtcdRequest), op.Output.(model.MaybeEtcdResponse)
			switch {
			case response.Error != "":
				n.failed[response.Error]++
			case isStaleRead(request, response):
				n.staleReads++
			case response.Compact != nil:
				n.compactions++
			}
		}
	}
	return n
}

// isStaleRead reports whether a call is an answered read that only the stale-read validator can
// judge. The model for linearization keeps no history, and accepts any keys for an old revision.
func isStaleRead(request model.EtcdRequest, response model.MaybeEtcdResponse) bool {
	return request.Type == model.Range && response.Range != nil &&
		request.Range.Revision != 0 && request.Range.Revision < response.Revision
}

func (n counts) String() string {
	failed, _ := json.Marshal(n.failed) // a map of numbers cannot fail
	return fmt.Sprintf("calls=%d stale_reads=%d compactions=%d watches=%d events=%d committed=%d skipped=%d failed=%s",
		n.calls, n.staleReads, n.compactions, n.watches, n.events, n.committed, n.skipped, failed)
}
