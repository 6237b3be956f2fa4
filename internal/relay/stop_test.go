package relay_test

import (
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

func TestAStoppingRelaySendsAwayNoMoreThan2000ClientsASecond(t *testing.T) {
	url, stop := startRelay(t, localtest.Start(t, 1))
	ends := make([]time.Time, 440)
	var reading sync.WaitGroup
	for i := range ends {
		conn, err := net.Dial("tcp", strings.TrimPrefix(url, "http://"))
		must(t, err)
		_, err = io.WriteString(conn, api.Preface)
		must(t, err)
		_, err = conn.Read(make([]byte, 1))
		must(t, err)
		reading.Go(func() {
			defer conn.Close()
			_, _ = io.Copy(io.Discard, conn)
			ends[i] = time.Now()
		})
	}
	stopped := time.Now()
	stop()
	reading.Wait()
	if took := slices.MaxFunc(ends, time.Time.Compare).Sub(stopped); took < 200*time.Millisecond {
		t.Errorf("all had gone after %v", took)
	}
}
