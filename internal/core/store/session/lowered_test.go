package session

import (
	"testing"

	"github.com/quarrystone/steadyhand/api"
)

func TestALoweredLimitKeepsTheNewestResultAndNoMore(t *testing.T) {
	const resultBytes = 1 << 20
	var ss Cache
	ss.Reset()
	ss.loweredLimit, ss.sparesNewest = resultBytes/4, true
	for i := range uint64(9) {
		c := &api.Command{Session: 1 + i/3, Sequence: 1 + i%3}
		s, _ := ss.Admit(c, 0, nil, 1, 0)
		ss.Keep(s, c.Sequence, 0, Result{Body: make([]byte, resultBytes)})
		if got, _, _ := ss.ResultOf(c); len(got.Body) != resultBytes || ss.KeptBytes() > resultBytes+ResultOverhead {
			t.Fatalf("the retry of command %d gets %v, with %d bytes kept", i, got.Err, ss.KeptBytes())
		}
	}
}
