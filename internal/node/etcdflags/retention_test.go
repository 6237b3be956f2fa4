package etcdflags

import (
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/core/store/mvcc"
)

func TestRetentionIsReadAsByEtcd(t *testing.T) {
	for flags, want := range map[[2]string]mvcc.Policy{
		{"periodic", "72"}:   {Period: 72 * time.Hour},
		{"", "30m"}:          {Period: 30 * time.Minute},
		{"revision", "1000"}: {Revisions: 1000},
		{"periodic", "0"}:    {},
	} {
		if got, err := Retention(flags[0], flags[1]); err != nil || *got != want {
			t.Errorf("%q gives %v, %v, want %v", flags, got, err, want)
		}
	}
	for _, flags := range [][2]string{{"daily", ""}, {"periodic", "-1"}, {"periodic", "-5m"}, {"revision", "many"}, {"periodic", "99999999999"}} {
		if got, err := Retention(flags[0], flags[1]); err == nil {
			t.Errorf("%q gives %v, want an error", flags, got)
		}
	}
	if got, err := Retention("revision", ""); got != nil || err != nil {
		t.Errorf("a mode alone gives %v, %v", got, err)
	}
}
