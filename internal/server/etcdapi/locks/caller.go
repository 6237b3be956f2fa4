package locks

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// A fault that holds a call up also holds up the news that its caller has left, and TCP may resend that long after the fault.

// heldUpAfter is the least time after which TCP resends.
const heldUpAfter = 200 * time.Millisecond

var errOvertaken = status.Error(codes.Unavailable, "steadyhand: the call was held up, and its key may have been used meanwhile; ask again")

type echoKey struct{}

// WithEcho gives a call a way to hear from its caller. The channel must be closed only once all that the caller had
// sent when echo was called has arrived, and so after the end of ctx, if the caller had left by then.
func WithEcho(ctx context.Context, echo func() <-chan struct{}) context.Context {
	return context.WithValue(ctx, echoKey{}, echo)
}

type proxyKey struct{}

// WithProxy says that a call's echo may come only from a proxy, which may not know yet that its own client has left.
func WithProxy(ctx context.Context) context.Context { return context.WithValue(ctx, proxyKey{}, true) }

func hasEcho(ctx context.Context) bool { return ctx.Value(echoKey{}) != nil }

func hearsCaller(ctx context.Context) bool { return hasEcho(ctx) && ctx.Value(proxyKey{}) == nil }

type hangUpKey struct{}

// WithHangUpCheck is for a protocol that has no echo. The check may miss news that is held up.
func WithHangUpCheck(ctx context.Context, hungUp func() bool) context.Context {
	return context.WithValue(ctx, hangUpKey{}, hungUp)
}

// callerLeft returns an error if the caller has given the call up. Without an echo, the news may be on its way.
func callerLeft(ctx context.Context) error {
	if echo, ok := ctx.Value(echoKey{}).(func() <-chan struct{}); ok {
		select {
		case <-echo():
		case <-ctx.Done():
		}
	} else if hungUp, ok := ctx.Value(hangUpKey{}).(func() bool); ok && hungUp() {
		return status.FromContextError(context.Canceled).Err()
	}
	return status.FromContextError(ctx.Err()).Err()
}

func (p *place) heldUp() bool { return time.Since(p.cameAt) >= heldUpAfter }

// checkCaller returns an error unless a call may write its key, which could undo whatever a retry has done. Even a call
// that has just come may be old. Changed says that the key has been used since a revision from before the call.
func (p *place) checkCaller(ctx context.Context, changed bool) error {
	if changed && p.heldUp() && !hasEcho(ctx) {
		return errOvertaken
	}
	return callerLeft(ctx)
}
