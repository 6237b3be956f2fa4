package store

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/api"
)

// BenchmarkCatchUp compares three ways of bringing a laggard level: the log that it missed, the
// records changed since it left, and the whole state. The state, the history and the 60,000
// writes a second are each a tenth of full size. Run it with -benchtime 1x.
func BenchmarkCatchUp(b *testing.B) {
	const keys, valueBytes, writesASecond = 200_000, 1024, 6000
	for _, skew := range []string{"uniform", "zipf"} {
		for _, seconds := range []int{1, 10, 60, 600} {
			b.Run(fmt.Sprintf("%s/%ds", skew, seconds), func(b *testing.B) {
				donor, byLog, byChanges, byState := newStore(b), newStore(b), newStore(b), newStore(b)
				setLimits(donor, DefaultHistoryBytes/10, DefaultQuotaBytes)
				fill(donor, keys, valueBytes)
				transfer(b, donor, byLog, nil, 256<<10)
				left := transfer(b, donor, byChanges, nil, 256<<10)
				rng := rand.New(rand.NewPCG(1, 2))
				draw := func() int { return rng.IntN(keys) }
				if zipf := rand.NewZipf(rng, 1.1, 1, keys-1); skew == "zipf" {
					draw = func() int { return int(zipf.Uint64()) }
				}
				var logBytes int
				var logTime time.Duration
				commands := make([]*api.Command, 30)
				for range seconds * writesASecond / len(commands) {
					for i := range commands {
						commands[i] = command(putOf(keyName(draw()), valueBytes))
					}
					e := entryOf(commands...)
					apply(donor, e)
					tidy(donor)
					began := time.Now()
					apply(byLog, e)
					tidy(byLog)
					logBytes, logTime = logBytes+e.SizeVT(), logTime+time.Since(began)
				}
				report(b, "log", logBytes, logTime)
				timeCopy(b, "changes", donor, byChanges, left)
				timeCopy(b, "state", donor, byState, nil)
			})
		}
	}
}

func report(b *testing.B, way string, bytes int, took time.Duration) {
	b.ReportMetric(float64(bytes)/1e6, way+"-MB")
	b.ReportMetric(took.Seconds()*1000, way+"-ms")
}

// timeCopy reports the bytes of a copy, and the receiver's time.
func timeCopy(b *testing.B, way string, from, to *Store, at Cursor) {
	bytes, took, buffer := 0, time.Duration(0), make([]byte, 0, 256<<10)
	for final := false; !final; {
		chunk, err := from.Export(at, buffer)
		if err != nil {
			b.Fatal(err)
		}
		began := time.Now()
		if at, final, err = to.Import(chunk.Data); err != nil {
			b.Fatal(err)
		}
		bytes, took = bytes+len(chunk.Data), took+time.Since(began)
	}
	report(b, way, bytes, took)
}
