package relay

import (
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
