package etcdapi

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/quarrystone/steadyhand/internal/base/callstats"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

func TestTheTrialsOfAHealthyServerDoNotCountAsFailures(t *testing.T) {
	t.Parallel()
	f := start(t, withCrowd(0))
	f.answerAll(t, service.Answer{})
	f.keepAdopting(t, Welcoming)
	ended := func(outcome callstats.Outcome) (calls uint64) {
		for _, method := range f.server.Calls() {
			calls += method.Ended[outcome]
		}
		return calls
	}
	client, began := stockClient(t, f), time.Now()
	const unavailable = callstats.Outcome(codes.Unavailable)
	for n := 0; ended(callstats.Trial)+ended(unavailable) == 0 && time.Since(began) < time.Minute; n++ {
		if _, err := client.Get(t.Context(), fmt.Sprint(n)); err != nil {
			t.Fatal(err)
		}
		time.Sleep(10 * time.Millisecond)
	}
	if ended(callstats.Trial) == 0 || ended(unavailable) != 0 {
		t.Errorf("%d trials and %d failures are counted", ended(callstats.Trial), ended(unavailable))
	}
}
