package login

import (
	"cmp"
	"crypto"
	"crypto/ecdsa"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

// JWTOptions are those of --auth-token jwt, with the keys that they name.
type JWTOptions struct {
	// Ignored lists the options that mean nothing. As in etcd, they are worth only a warning.
	Ignored []string

	method             jwt.SigningMethod
	signKey, verifyKey any // signKey is nil if there is only a public key
	life               time.Duration
}

// ParseTokenOptions reads the value of --auth-token. It returns nil for ordinary tokens.
func ParseTokenOptions(value string) (*JWTOptions, error) {
	parts := strings.Split(value, ",")
	if !slices.Contains([]string{"", "simple", "jwt"}, parts[0]) {
		return nil, fmt.Errorf("the kind of token must be simple or jwt, not %q", parts[0])
	}
	options := map[string]string{}
	for _, part := range parts[1:] {
		name, setting, ok := strings.Cut(part, "=")
		if !ok {
			return nil, fmt.Errorf("the option %q is not of the form NAME=VALUE", part)
		}
		if _, repeated := options[name]; repeated {
			return nil, fmt.Errorf("%s is given twice", name)
		}
		options[name] = setting
	}
	if parts[0] != "jwt" {
		return nil, nil
	}
	return newJWTOptions(options)
}

func newJWTOptions(options map[string]string) (_ *JWTOptions, err error) {
	take := func(name string) string {
		defer delete(options, name)
		return options[name]
	}
	method, ttl, privateFile, publicFile := take("sign-method"), take("ttl"), take("priv-key"), take("pub-key")
	o := &JWTOptions{Ignored: slices.Sorted(maps.Keys(options)), method: jwt.GetSigningMethod(method)}
	if o.life, err = time.ParseDuration(cmp.Or(ttl, "5m")); err != nil || o.life <= 0 {
		return nil, fmt.Errorf("ttl must be a positive duration such as 10m, not %q", ttl)
	}
	switch o.method.(type) {
	case *jwt.SigningMethodHMAC:
		err = o.readSecret(privateFile)
	case *jwt.SigningMethodRSA, *jwt.SigningMethodRSAPSS:
		err = readPair(o, privateFile, publicFile, jwt.ParseRSAPrivateKeyFromPEM, jwt.ParseRSAPublicKeyFromPEM)
	case *jwt.SigningMethodECDSA:
		err = readPair(o, privateFile, publicFile, jwt.ParseECPrivateKeyFromPEM, jwt.ParseECPublicKeyFromPEM)
	case *jwt.SigningMethodEd25519:
		err = readPair(o, privateFile, publicFile, jwt.ParseEdPrivateKeyFromPEM, jwt.ParseEdPublicKeyFromPEM)
	default:
		err = fmt.Errorf("sign-method must be EdDSA, or one of HS, RS, PS and ES followed by 256, 384 or 512, not %q", method)
	}
	if err != nil {
		return nil, err
	}
	return o, o.checkKeysSuitMethod()
}

func (o *JWTOptions) readSecret(file string) error {
	if file == "" {
		return fmt.Errorf("%s needs priv-key, the file of its secret", o.method.Alg())
	}
	secret, err := os.ReadFile(file)
	if err != nil {
		return fmt.Errorf("priv-key: %w", err)
	}
	if len(secret) == 0 {
		return fmt.Errorf("priv-key: %s is empty", file)
	}
	o.signKey, o.verifyKey = secret, secret
	return nil
}

func readPair[Private, Public any](o *JWTOptions, privateFile, publicFile string,
	parsePrivate func([]byte) (Private, error), parsePublic func([]byte) (Public, error),
) (err error) {
	if privateFile == "" && publicFile == "" {
		return fmt.Errorf("%s needs priv-key, or pub-key to verify only", o.method.Alg())
	}
	if publicFile != "" {
		if o.verifyKey, err = readKey(publicFile, o.method, parsePublic); err != nil {
			return fmt.Errorf("pub-key: %w", err)
		}
	}
	if privateFile == "" {
		return nil
	}
	if o.signKey, err = readKey(privateFile, o.method, parsePrivate); err != nil {
		return fmt.Errorf("priv-key: %w", err)
	}
	derived := o.signKey.(crypto.Signer).Public().(interface{ Equal(crypto.PublicKey) bool })
	if publicFile != "" && !derived.Equal(o.verifyKey) {
		return errors.New("pub-key and priv-key are not a pair")
	}
	o.verifyKey = derived
	return nil
}

func readKey[Key any](file string, method jwt.SigningMethod, parse func([]byte) (Key, error)) (any, error) {
	data, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	key, err := parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s holds no such key for %s: %w", file, method.Alg(), err)
	}
	return key, nil
}

// checkKeysSuitMethod finds at the start what would otherwise fail every login.
func (o *JWTOptions) checkKeysSuitMethod() error {
	if method, ok := o.method.(*jwt.SigningMethodECDSA); ok && o.verifyKey.(*ecdsa.PublicKey).Params().BitSize != method.CurveBits {
		return fmt.Errorf("%s needs a key on the curve P-%d", method.Alg(), method.CurveBits)
	}
	if o.signKey == nil {
		return nil
	}
	if _, err := o.method.Sign("", o.signKey); err != nil {
		return fmt.Errorf("priv-key cannot sign with %s: %w", o.method.Alg(), err)
	}
	return nil
}
