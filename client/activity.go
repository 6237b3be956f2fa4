package client

import (
	"context"
	"crypto/tls"
	"fmt"

	"github.com/quarrystone/steadyhand/api"
)

// Activity returns what the replica at endpoint has lately done, and for whom. With authentication on, the user, or
// else the certificate's, must have the root role. It works without a quorum. tlsConfig and request may be nil.
func Activity(
	ctx context.Context, endpoint string, tlsConfig *tls.Config, user, password string, request *api.ActivityRequest,
) (*api.Activity, error) {
	token, err := logInAt(ctx, endpoint, tlsConfig, user, password)
	if err != nil {
		return nil, err
	}
	body, err := request.MarshalVT()
	if err != nil {
		return nil, err
	}
	body, err = ask(ctx, endpoint, tlsConfig, api.Kind_KIND_ACTIVITY, &api.Command{Credential: token, Body: body})
	if err != nil {
		return nil, err
	}
	activity := new(api.Activity)
	if err := activity.UnmarshalVTUnsafe(body); err != nil {
		return nil, fmt.Errorf("%s sent a malformed answer: %w", endpoint, err)
	}
	return activity, nil
}
