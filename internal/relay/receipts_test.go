package relay

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/api"
)

func TestTheReceiptForRenewalsIsKeptForAStreamThatComesBack(t *testing.T) {
	r, _ := linked(t)
	token, scope := []byte(api.Token{User: 7}.String()), api.ScopeOfRenewals()
	r.keepReceipt(token, scope)
	r.receipts[purpose{string(token), scope}].encoded = []byte("given")
	r.dropReceipt(token, scope)
	r.now = r.now.Add(10 * time.Second)
	r.tendReceipts()
	if r.keepReceipt(token, scope); r.receiptFor(token, scope) == nil {
		t.Error("the stream that came back had no receipt")
	}
	r.dropReceipt(token, scope)
	r.now = r.now.Add(61 * time.Second)
	if r.tendReceipts(); len(r.receipts) > 0 {
		t.Error("the receipt was still kept a minute after its last stream")
	}
}

func TestAReceiptIsRenewedOnlyWhileItIsNeeded(t *testing.T) {
	r, l := linked(t)
	expiry := r.now.Add(5 * time.Minute)
	token := []byte(api.Token{User: 7, Expires: expiry.Unix()}.String())
	lapses := expiry
	// pass plays a voter that misses every other request.
	pass := func(d time.Duration) (asked int) {
		for range d / time.Second {
			r.now = r.now.Add(time.Second)
			if r.tendReceipts(); len(l.out) == 0 {
				continue
			}
			_, message, _, _ := api.CutFrame(l.out)
			var control api.WatchControl
			if err := control.UnmarshalVTUnsafe(message); err != nil || !control.WantReceipt {
				t.Fatalf("got %v and %v", &control, err)
			}
			l.out, asked = nil, asked+1
			if asked%2 == 0 && (r.now.Before(expiry) || len(control.Receipt) > 0 && r.now.Before(lapses)) {
				r.gotReceipt(append(control.Credential, "seal"...))
				if lapses = expiry.Add(api.ReceiptLife); r.now.After(expiry) {
					lapses = r.now.Add(api.ReceiptLife)
				}
			}
		}
		return asked
	}
	r.keepReceipt(token, api.Scope{})
	if pass(time.Hour); lapses.Sub(r.now) < api.ReceiptLife/2 {
		t.Errorf("an open stream's receipt has %v left", lapses.Sub(r.now))
	}
	r.dropReceipt(token, api.Scope{})
	if pass(receiptMargin + time.Second); pass(time.Hour) > 0 || len(r.receipts) > 0 {
		t.Error("a receipt that nothing needs is still renewed")
	}
}

// B2367. A relay that has just been shown a receipt has no newer one to give.
func TestAReceiptThatIsNoNewerIsAskedForAgainSoon(t *testing.T) {
	r, l := linked(t)
	token := api.Token{User: 7, Expires: r.now.Unix()}.String()
	receipt := binary.BigEndian.AppendUint64([]byte(token), uint64(r.now.Add(api.ReceiptLife).Unix()))
	r.keepReceipt([]byte(token), api.Scope{})
	r.gotReceipt(receipt)
	for _, wait := range []time.Duration{api.RenewReceiptEvery, renewRest, renewRest} {
		l.out, r.now = nil, r.now.Add(wait)
		if r.tendReceipts(); len(l.out) == 0 {
			t.Fatalf("it had not asked again after %v", wait)
		}
		r.gotReceipt(receipt)
	}
}
