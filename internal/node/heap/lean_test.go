package heap

import "testing"

func TestRecentBytesFollowTheRateOfAllocation(t *testing.T) {
	const checks = int(leanInterval / checkEvery)
	var r recentBytes
	total := 1 << 30
	for _, aCheck := range []int{1 << 16, 1 << 24, 1 << 20} {
		got := 0
		for range 10 * checks {
			total += aCheck
			got = r.update(total)
		}
		if want := checks * aCheck; got < want*9/10 || got > want*11/10 {
			t.Errorf("got %d, want about %d", got, want)
		}
	}
}

func TestLostBytesLastUntilTheyReturnOrFade(t *testing.T) {
	const mib, checks = 1 << 20, int(returnTime / checkEvery)
	var l lostBytes
	for _, step := range []struct{ live, checks, least, most int }{
		{80, checks, 0, 0}, {20, checks / 10, 50, 60}, {80, 1, 0, 0}, {20, 5 * checks, 0, 1},
	} {
		got := 0
		for range step.checks {
			got = l.update(step.live*mib) / mib
		}
		if got < step.least || got > step.most {
			t.Errorf("%+v: got %d MiB", step, got)
		}
	}
}
