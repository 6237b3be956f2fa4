package relay

import (
	"bytes"
	"time"

	"github.com/quarrystone/steadyhand/api"
)

const (
	// A call asks for a receipt, or shows one, only within receiptMargin of its token's expiry. A receipt is kept
	// for as long after its last use, which bridges the steps of a call to Lock or Observe.
	receiptMargin = time.Minute
	// A stream asks for one up to receiptTries times. It first waits receiptRest, and then twice as long each time.
	receiptTries = 5
	receiptRest  = 200 * time.Millisecond
	// From receiptMargin before its token's expiry, a receipt is renewed this often, until a voter gives a new one.
	renewAfter = api.ReceiptLife / 6
	renewRest  = 2 * time.Second
)

// A stream, or a wait for a lock, outlives its token. At a relay it is made of many streams and calls to the voters,
// so those that come after the token has expired show a receipt for it; see api.Receipt.
type receipt struct {
	encoded []byte // nil until a voter has given it
	streams int
	usedAt  time.Time
	tries   int
	askAt   time.Time
}

// receipts are by token. There is one for each that a stream has, or that a voter has lately found genuine.
type receipts map[string]*receipt

func (r *Relay) keepReceipt(credential []byte) {
	if _, ok := api.ParseToken(credential); !ok {
		return
	}
	kept := r.receipts[string(credential)]
	if kept == nil {
		kept = new(receipt)
		r.receipts[string(credential)] = kept
	}
	kept.streams++
	kept.tries = 0
	r.askReceipt(string(credential), kept)
}

func (r *Relay) dropReceipt(credential []byte) {
	if kept := r.receipts[string(credential)]; kept != nil {
		if kept.streams, kept.usedAt = kept.streams-1, r.now; kept.streams == 0 && kept.encoded == nil {
			delete(r.receipts, string(credential))
		}
	}
}

func (r *Relay) askReceipt(token string, kept *receipt) {
	if kept.encoded != nil || kept.tries == receiptTries || r.now.Before(kept.askAt) {
		return
	}
	if l := r.bestInformed(); l != nil {
		kept.tries, kept.askAt = kept.tries+1, r.now.Add(receiptRest<<kept.tries)
		l.enqueue(api.Kind_KIND_WATCH_CONTROL, &api.WatchControl{Credential: []byte(token), WantReceipt: true})
	}
}

// renewReceipt keeps a receipt from lapsing.
func (r *Relay) renewReceipt(token string, kept *receipt) {
	if r.now.Before(kept.askAt) {
		return
	}
	if l := r.bestInformed(); l != nil {
		kept.askAt = r.now.Add(renewRest)
		l.enqueue(api.Kind_KIND_WATCH_CONTROL, &api.WatchControl{Credential: []byte(token), Receipt: kept.encoded, WantReceipt: true})
	}
}

func (r *Relay) gotReceipt(encoded []byte) {
	token := string(api.TokenOfReceipt(encoded))
	kept := r.receipts[token]
	if kept == nil {
		kept = &receipt{usedAt: r.now}
		r.receipts[token] = kept
	}
	kept.encoded, kept.askAt = bytes.Clone(encoded), r.now.Add(renewAfter)
	if parsed, _ := api.ParseToken([]byte(token)); parsed.Expiry().Sub(kept.askAt) > receiptMargin {
		kept.askAt = parsed.Expiry().Add(-receiptMargin)
	}
}

// receiptFor returns nil if there is none.
func (r *Relay) receiptFor(credential []byte) []byte {
	kept := r.receipts[string(credential)]
	if kept == nil {
		return nil
	}
	kept.usedAt = r.now
	return kept.encoded
}

// showReceipt adds to a request the receipt that it may need, or else asks for one.
func (r *Relay) showReceipt(request *api.Request) {
	credential := request.Command.Credential
	if token, ok := api.ParseToken(credential); ok && token.Expiry().Sub(r.now) < receiptMargin {
		request.Receipt = r.receiptFor(credential)
		request.WantReceipt = request.Receipt == nil
	}
}

func (r *Relay) tendReceipts() {
	for token, kept := range r.receipts {
		switch {
		case kept.streams == 0 && r.now.Sub(kept.usedAt) > receiptMargin:
			delete(r.receipts, token)
		case kept.encoded == nil:
			r.askReceipt(token, kept)
		default:
			r.renewReceipt(token, kept)
		}
	}
}
