package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/api"
)

func TestAQuietStreamShowsASimpleTokenLongBeforeItsExpiry(t *testing.T) {
	r, l := linked(t)
	token := []byte(api.Token{User: 7, Expires: r.now.Add(time.Hour).Unix()}.String())
	r.keepReceipt(token, api.Scope{})
	r.gotReceipt(slices.Concat(token, []byte("seal")))
	l.out, r.now = nil, r.now.Add(receiptMargin/2)
	if r.tendReceipts(); len(l.out) == 0 {
		t.Error("the voters did not hear of the token again")
	}
}
