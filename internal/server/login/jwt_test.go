package login

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"maps"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"go.etcd.io/etcd/api/v3/authpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/auth"
)

func sure[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

var secret = []byte("a secret")

// writeKeys moves to a folder with a secret, and with NAME.key and NAME.pub for each kind of key.
func writeKeys(t testing.TB) {
	t.Chdir(t.TempDir())
	_, edwards, _ := ed25519.GenerateKey(rand.Reader)
	keys := map[string]crypto.Signer{"rsa": sure(rsa.GenerateKey(rand.Reader, 2048)), "ed": edwards}
	for _, curve := range []elliptic.Curve{elliptic.P256(), elliptic.P384(), elliptic.P521()} {
		keys[curve.Params().Name] = sure(ecdsa.GenerateKey(curve, rand.Reader))
	}
	files := map[string][]byte{"secret": secret, "empty": nil}
	for name, key := range keys {
		files[name+".key"] = pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: sure(x509.MarshalPKCS8PrivateKey(key))})
		files[name+".pub"] = pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: sure(x509.MarshalPKIXPublicKey(key.Public()))})
	}
	for name, content := range files {
		if err := os.WriteFile(name, content, 0o600); err != nil {
			t.Fatal(err)
		}
	}
}

// rootAndApp is at revision 5. Only root has a password.
var rootAndApp = auth.Import(true, 5, []*authpb.User{{Name: []byte("root"), Password: make([]byte, 60)}, {Name: []byte("app")}}, nil)

func deskWith(t testing.TB, options string) *Authenticator {
	d := NewDesk(&oldDisk{users: rootAndApp}, Config{JWT: sure(ParseTokenOptions(options))})
	t.Cleanup(d.Close)
	return d
}

// judge takes a token the way that a command's goes.
func judge(d *Authenticator, users *auth.State, token string) error {
	credential, err := d.Resolve(new(service.Caller).Credential(nil, []byte(token)))
	if err == nil {
		_, err = users.Identify(credential)
	}
	return err
}

func TestEverySigningMethod(t *testing.T) {
	writeKeys(t)
	for method, key := range map[string]string{
		"HS256": "", "HS384": "", "HS512": "", "RS256": "rsa", "RS384": "rsa", "RS512": "rsa", "PS256": "rsa", "PS384": "rsa", "PS512": "rsa",
		"ES256": "P-256", "ES384": "P-384", "ES512": "P-521", "EdDSA": "ed",
	} {
		private, public := ",priv-key="+key+".key", ",pub-key="+key+".pub"
		if key == "" {
			private, public = ",priv-key=secret", ",priv-key=secret"
		}
		signer, verifier := deskWith(t, "jwt,ttl=10m,sign-method="+method+private), deskWith(t, "jwt,sign-method="+method+public)
		token := sure(signer.issue(rootAndApp, "root"))
		if err := judge(verifier, rootAndApp, token); err != nil {
			t.Errorf("%s: %v", method, err)
		}
		if parsed, _ := api.ParseToken([]byte(token)); (time.Until(parsed.Expiry()) - 10*time.Minute).Abs() > 20*time.Second {
			t.Errorf("%s: it expires at %v", method, parsed.Expiry())
		}
		if judge(verifier, rootAndApp, token[:len(token)-8]+"AAAAAAAA") == nil {
			t.Errorf("%s: a wrong signature is taken", method)
		}
		if judge(verifier, rootAndApp.InHistory(7), token) == nil {
			t.Errorf("%s: another history takes it", method)
		}
		if _, err := verifier.issue(rootAndApp, "root"); key != "" && !errors.Is(err, errVerifyOnly) {
			t.Errorf("%s: a login with only a public key got %v", method, err)
		}
	}
}

func TestBadTokenOptionsAreExplained(t *testing.T) {
	writeKeys(t)
	for options, want := range map[string]string{
		"jtw":                                     "simple or jwt",
		"jwt":                                     "sign-method must be",
		"jwt,sign-method=none":                    "sign-method must be",
		"jwt,sign-method":                         "NAME=VALUE",
		"jwt,ttl=1m,ttl=2m":                       "twice",
		"jwt,ttl=300":                             "ttl must be",
		"jwt,ttl=-1s":                             "ttl must be",
		"jwt,sign-method=RS256":                   "needs priv-key",
		"jwt,sign-method=HS256,pub-key=secret":    "needs priv-key",
		"jwt,sign-method=HS256,priv-key=empty":    "is empty",
		"jwt,sign-method=RS256,priv-key=absent":   "no such file",
		"jwt,sign-method=RS256,priv-key=ed.key":   "ed.key holds no",
		"jwt,sign-method=EdDSA,pub-key=rsa.pub":   "rsa.pub holds no",
		"jwt,sign-method=ES512,pub-key=P-256.pub": "curve P-521",

		"jwt,sign-method=ES256,priv-key=P-256.key,pub-key=P-384.pub": "not a pair",
	} {
		if _, err := ParseTokenOptions(options); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", options, err, want)
		}
	}
}

// signedElsewhere returns app's token, with some claims changed, or if nil left out.
func signedElsewhere(method jwt.SigningMethod, key any, changes jwt.MapClaims) string {
	claims := jwt.MapClaims{"username": "app", "revision": 5, "exp": time.Now().Unix() + 600}
	maps.Copy(claims, changes)
	maps.DeleteFunc(claims, func(_ string, value any) bool { return value == nil })
	return sure(jwt.NewWithClaims(method, claims).SignedString(key))
}

func TestJWTsSignedElsewhere(t *testing.T) {
	writeKeys(t)
	d, now, invalid := deskWith(t, "jwt,sign-method=HS256,priv-key=secret"), time.Now().Unix(), rpctypes.ErrGRPCInvalidAuthToken
	with := func(name string, value any) string {
		return signedElsewhere(jwt.SigningMethodHS256, secret, jwt.MapClaims{name: value})
	}
	good := with("sub", 7)
	for name, c := range map[string]struct {
		token string
		want  error
	}{
		"good":              {good, nil},
		"no expiry":         {with("exp", nil), nil},
		"a later revision":  {with("revision", 1e6), nil},
		"an old revision":   {with("revision", 4), invalid},
		"no revision":       {with("revision", nil), invalid},
		"no name":           {with("username", nil), invalid},
		"an unknown name":   {with("username", "other"), rpctypes.ErrGRPCPermissionDenied},
		"expired":           {with("exp", now-1), invalid},
		"a zero expiry":     {with("exp", 0), invalid},
		"expired eons ago":  {with("exp", -1e300), invalid},
		"expires in eons":   {with("exp", 1e300), nil},
		"a text for expiry": {with("exp", "0"), invalid},
		"valid in eons":     {with("nbf", 1e300), invalid},
		"not valid yet":     {with("nbf", now+600), invalid},
		"another key":       {signedElsewhere(jwt.SigningMethodHS256, []byte("other"), nil), invalid},
		"another method":    {signedElsewhere(jwt.SigningMethodHS384, secret, nil), invalid},
		"unsigned":          {signedElsewhere(jwt.SigningMethodNone, jwt.UnsafeAllowNoneSignatureType, nil), invalid},
		"a bare claim":      {string(service.Claim{Name: []byte("app"), Revision: 5}.Encode()), invalid},
		"a simple token":    {rootAndApp.Token(rootAndApp.User("root"), now+600).String(), invalid},
	} {
		if err := judge(d, rootAndApp, c.token); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
	if judge(deskWith(t, "simple"), rootAndApp, good) == nil {
		t.Error("a replica without keys takes a JWT")
	}
	claim := sure(d.Resolve([]byte(good)))
	if rootAndApp.Receipt(claim, now, api.Scope{}) == nil {
		t.Error("a user without a password gets no receipt")
	}
	if auth.Import(true, 5, []*authpb.User{{Name: []byte("root")}, {Name: []byte("app")}}, nil).Receipt(claim, now, api.Scope{}) != nil {
		t.Error("a receipt is sealed without any secret")
	}
}

func TestWrongSignaturesAreRationedAndShutOutNoLogin(t *testing.T) {
	writeKeys(t)
	d := deskWith(t, "jwt,sign-method=ES512,priv-key=P-521.key")
	wrong := signedElsewhere(jwt.SigningMethodES512, sure(ecdsa.GenerateKey(elliptic.P521(), rand.Reader)), nil)
	for tries := 0; !errors.Is(judge(d, rootAndApp, wrong), rpctypes.ErrGRPCRequestTooManyRequests); tries++ {
		if tries == 2000 {
			t.Fatal("every wrong signature is checked")
		}
	}
	d.jwts.strangersRation.charge(time.Now(), time.Hour)
	if err := judge(d, rootAndApp, sure(d.issue(rootAndApp, "root"))); err != nil {
		t.Errorf("a user's new token got %v", err)
	}
}

func BenchmarkAKnownToken(b *testing.B) {
	writeKeys(b)
	for name, options := range map[string]string{"simple": "simple", "RS256": "jwt,sign-method=RS256,priv-key=rsa.key"} {
		d := deskWith(b, options)
		token := sure(d.issue(rootAndApp, "root"))
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if err := judge(d, rootAndApp, token); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
