package service

import (
	"context"

	"google.golang.org/protobuf/encoding/protowire"
)

// actionField is a string that the body of OP_AUTHORIZE may have after the role. It is there so that it passes through a relay.
const actionField = 270

type actionKey struct{}

type action struct {
	from Sender
	name string
}

// WithAction tells the audit log who asks for something that is no command, or that RequireRoot or RequireUser checks first.
func WithAction(ctx context.Context, from Sender, name string) context.Context {
	return context.WithValue(ctx, actionKey{}, action{from, name})
}

// ActionOf returns what WithAction was given, or zeros.
func ActionOf(ctx context.Context) (from Sender, name string) {
	a, _ := ctx.Value(actionKey{}).(action)
	return a.from, a.name
}

// appendAction leaves an empty body empty, since that is how a replica tells RequireUser from RequireRoot.
func appendAction(body []byte, name string) []byte {
	if len(body) == 0 || name == "" {
		return body
	}
	return protowire.AppendString(protowire.AppendTag(body, actionField, protowire.BytesType), name)
}

// GuardedAction returns the action that a body of OP_AUTHORIZE names, if any. It is its sender's word, and proves nothing.
func GuardedAction(body []byte) []byte {
	_, _, role := protowire.ConsumeField(body)
	body = body[max(role, 0):]
	number, kind, tag := protowire.ConsumeTag(body)
	if tag < 0 || number != actionField || kind != protowire.BytesType {
		return nil
	}
	name, _ := protowire.ConsumeBytes(body[tag:])
	return name
}
