package admin

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/admission"
	"github.com/pollard-pay/pollard/internal/gateway/auth"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func createReadToken(ctx context.Context, s *Service, name string, rateLimit uint64) error {
	return getError(s.CreateToken(ctx, &pollardv1.CreateTokenRequest{Token: &pollardv1.Token{Name: name, Scopes: []string{"read"}, RateLimit: rateLimit, AllPayers: true}}))
}

func TestRevocationWaitsOutANodeThatDoesNotConfirmIt(t *testing.T) {
	for _, test := range []struct {
		isNodeSilent bool
		timeout      time.Duration
	}{{false, time.Minute}, {true, time.Minute}, {true, time.Second}} {
		synctest.Test(t, func(t *testing.T) {
			m, s := newModel(t, 1, 3, 0, 3)
			ctx, cancel := context.WithTimeout(newAdminContext(t), test.timeout)
			defer cancel()
			requireNoError(t, createReadToken(ctx, s, "shop", 0))
			m.isDead["node-2"] = test.isNodeSilent
			startTime := time.Now()
			response, err := s.RevokeToken(ctx, &pollardv1.RevokeTokenRequest{Name: "shop"})
			requireNoError(t, err)
			requireNoError(t, ctx.Err())
			elapsed, pending := time.Since(startTime), time.Duration(response.GetPendingMicros())*time.Microsecond
			if (elapsed+pending > auth.MaxTokenStaleness) != test.isNodeSilent || (pending > 0) != (test.timeout < auth.MaxTokenStaleness) {
				t.Errorf("with %+v, the call took %v of simulated time and left %v pending", test, elapsed, pending)
			}
		})
	}
}

func TestTokenCannotCreateOneWithAHigherRateOrARevokedName(t *testing.T) {
	_, s := newModel(t, 1, 3, 0, 3)
	requireNoError(t, createReadToken(newAdminContext(t), s, "shop", 0))
	requireNoError(t, getError(s.RevokeToken(newAdminContext(t), &pollardv1.RevokeTokenRequest{Name: "shop"})))
	ctx := auth.WithCaller(t.Context(), &auth.Caller{Grant: auth.Grant{Scopes: auth.ScopeRead | auth.ScopeToken}, RateLimit: 5})
	for name, rateLimit := range map[string]uint64{"unlimited": 0, "faster": 6, "shop": 5} {
		if err := createReadToken(ctx, s, name, rateLimit); err == nil || connect.CodeOf(err) != connect.CodePermissionDenied {
			t.Errorf("the creation of token %q returns %v, expected permission_denied", name, err)
		}
	}
	requireNoError(t, createReadToken(ctx, s, "equal", 5))
	requireNoError(t, createReadToken(newAdminContext(t), s, "shop", 0))
}

func TestRevocationDoesNotGrowTheConfiguration(t *testing.T) {
	for _, clusterVersion := range []uint32{version.V4, version.V5} {
		m, s := newModel(t, 1, 3, 0, 3)
		m.view.Config.ActiveVersion = clusterVersion
		prefix := strings.Repeat("a", 100)
		for index := range 3 {
			requireNoError(t, createReadToken(newAdminContext(t), s, fmt.Sprint(prefix, index), 0))
		}
		previousSize := proto.Size(m.view.Config)
		requireNoError(t, getError(s.RevokeToken(newAdminContext(t), &pollardv1.RevokeTokenRequest{Name: prefix + "0"})))
		if size := proto.Size(m.view.Config); size > previousSize {
			t.Errorf("the configuration has grown from %d to %d bytes", previousSize, size)
		}
	}
}

func TestLateCreationDoesNotRestoreARevokedToken(t *testing.T) {
	m, s := newModel(t, 1, 3, 0, 3)
	m.view.Config.ActiveVersion = version.V4
	_, hash := GenerateSecret()
	ctx, request := newAdminContext(t), &pollardv1.CreateTokenRequest{Token: &pollardv1.Token{Name: "shop", Scopes: []string{"read"}}, SecretHash: hash}
	requireNoError(t, getError(s.CreateToken(ctx, request)))
	for range maxRevokedTokenNames {
		requireNoError(t, getError(s.RevokeToken(ctx, &pollardv1.RevokeTokenRequest{Name: "shop"})))
		requireRevoked(t, getError(s.CreateToken(ctx, request)))
		requireNoError(t, createReadToken(ctx, s, "shop", 0))
	}
	requireNoError(t, getError(s.RevokeToken(ctx, &pollardv1.RevokeTokenRequest{Name: "shop"})))
	if count := len(m.view.Config.GetRevokedTokenDigests()); count != maxRevokedTokenNames {
		t.Errorf("the configuration has %d digests, expected %d", count, maxRevokedTokenNames)
	}
}

func TestTokenGetsAllPayersOnlyOnRequest(t *testing.T) {
	payers := []*pollardv1.AccountRange{{First: 7}}
	for _, test := range []struct {
		activeVersion uint32
		token         *pollardv1.Token
		isCreated     bool
	}{
		{version.V6, &pollardv1.Token{}, false},
		{version.V6, &pollardv1.Token{AllPayers: true}, true},
		{version.V6, &pollardv1.Token{Payers: payers}, true},
		{version.V6, &pollardv1.Token{Payers: payers, AllPayers: true}, false},
		{version.V5, &pollardv1.Token{}, true},
		{version.V5, &pollardv1.Token{AllPayers: true}, true},
	} {
		m, s := newModel(t, 1, 6, 3, 3)
		m.view.Config.ActiveVersion = test.activeVersion
		test.token.Name, test.token.Scopes = "shop", []string{"transfer"}
		_, err := s.CreateToken(newAdminContext(t), &pollardv1.CreateTokenRequest{Token: test.token})
		if (err == nil) != test.isCreated || err != nil && connect.CodeOf(err) != connect.CodeInvalidArgument {
			t.Errorf("the creation of %v in version %d returns %v, expected success %v", test.token, test.activeVersion, err, test.isCreated)
		}
		listed, err := s.ListTokens(t.Context(), nil)
		requireNoError(t, err)
		for _, token := range listed.GetTokens() {
			if token.GetAllPayers() != (len(token.GetPayers()) == 0) || token.GetName() == "shop" && !test.isCreated {
				t.Errorf("after the creation of %v, the list has %v", test.token, token)
			}
		}
	}
}

func TestCreatedTokenRecordsTheLimitsOfItsCreators(t *testing.T) {
	for activeVersion, expected := range map[uint32]string{version.V5: "", version.V6: "child 30 root 100 "} {
		m, s := newModel(t, 1, 6, 3, 3)
		m.view.Config.ActiveVersion = activeVersion
		caller := &auth.Caller{
			Grant: auth.NewGrant(&wire.TokenConfig{Scopes: []string{"token", "read"}}), Name: "child", RateLimit: 30,
			Creator: &admission.Token{Name: "root", RateLimit: 100},
		}
		requireNoError(t, createReadToken(auth.WithCaller(t.Context(), caller), s, "shop", 30))
		token, err := findMember(m.view.Config.GetTokens(), "token", "shop")
		requireNoError(t, err)
		actual := ""
		for _, limit := range token.GetCreatorLimits() {
			actual += fmt.Sprint(limit.GetName(), " ", limit.GetRateLimit(), " ")
		}
		if actual != expected {
			t.Errorf("in version %d the creators are %q, expected %q", activeVersion, actual, expected)
		}
	}
}

func TestRepeatedCreationIgnoresTheLimitsOfItsCreators(t *testing.T) {
	m, s := newModel(t, 1, 6, 3, 3)
	caller := &auth.Caller{Grant: auth.NewGrant(&wire.TokenConfig{Scopes: []string{"token", "read"}}), Name: "platform", RateLimit: 30}
	_, hash := GenerateSecret()
	request := &pollardv1.CreateTokenRequest{Token: &pollardv1.Token{Name: "shop", Scopes: []string{"read"}, RateLimit: 30, AllPayers: true}, SecretHash: hash}
	for _, activeVersion := range []uint32{version.V5, version.V6} {
		m.view.Config.ActiveVersion = activeVersion
		requireNoError(t, getError(s.CreateToken(auth.WithCaller(t.Context(), caller), request)))
	}
}
