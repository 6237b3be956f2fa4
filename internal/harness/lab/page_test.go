package lab

import (
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/harness/lab/meter"
	"github.com/quarrystone/steadyhand/internal/harness/lab/scenario"
)

func TestAPageGivesBackItsRuns(t *testing.T) {
	var m meter.Meter
	m.Add(warmUp, 2*time.Millisecond)
	m.Add(warmUp+2*shortestStep, meter.Never)
	want := &Result{Unfinished: "</script><b>", Course: newCourse(&scenario.Scenario{Seconds: 4}, &m)}
	if !slices.Equal(want.Course.P99, []float64{2, 0, 1e9, 0}) {
		t.Errorf("p99 over time = %v", want.Course.P99)
	}
	path := filepath.Join(t.TempDir(), "page.html")
	if err := WritePage(path, want); err != nil {
		t.Fatal(err)
	}
	if got, err := ReadPage(path); err != nil || !reflect.DeepEqual(got, []*Result{want}) {
		t.Errorf("read back %+v, error %v", got, err)
	}
	for _, bad := range []string{"", "<html>", resultsBegin + "[]" + resultsEnd, resultsBegin + "[null]" + resultsEnd} {
		os.WriteFile(path, []byte(bad), 0o600)
		if _, err := ReadPage(path); err == nil {
			t.Errorf("%q passed for a report", bad)
		}
	}
}
