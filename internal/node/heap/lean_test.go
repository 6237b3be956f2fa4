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
