package admin

import (
	"bytes"
	"context"
	"crypto/sha256"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/cluster/pki"
	"github.com/pollard-pay/pollard/internal/gateway/auth"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func getError(_ any, err error) error { return err }

func newAdminContext(t *testing.T) context.Context {
	return auth.WithCaller(t.Context(), &auth.Caller{Grant: auth.Grant{Scopes: auth.AllScopes}})
}

func TestUnsafeChangeIsRefusedWithItsCause(t *testing.T) {
	m, s := newModel(t, 1, 3, 3, 3)
	ctx := newAdminContext(t)
	register := func(role, name, address, zone string, replace bool) error {
		return getError(s.RegisterProcess(ctx, &pollardv1.RegisterProcessRequest{
			Role: role, Name: name, Address: address, Zone: zone, Endpoint: "https://new:2", Replace: replace, EnrollmentId: pki.GenerateEnrollmentID(),
		}))
	}
	createToken := func(name string, scopes ...string) error {
		return getError(s.CreateToken(ctx, &pollardv1.CreateTokenRequest{Token: &pollardv1.Token{AllPayers: true, Name: name, Scopes: scopes}}))
	}
	for expected, err := range map[string]error{
		`token "root" already exists`:        createToken("root", "read"),
		`scopes of token "a" are ["write"]`:  createToken("a", "write"),
		`"a\nb" has a line break`:            createToken("a\nb", "read"),
		`"a\x1b[2J" has`:                     createToken("a\x1b[2J", "read"),
		`"zone-0\u2028" has`:                 register("node", "node-4", "new:1", "zone-0\u2028", false),
		`"Zone-0" is also written`:           register("node", "node-4", "new:1", "Zone-0", false),
		`"010.0.0.1:1" is not HOST:PORT`:     register("node", "node-4", "010.0.0.1:1", "zone-0", false),
		"last with the admin scope":          getError(s.RevokeToken(ctx, &pollardv1.RevokeTokenRequest{Name: "root"})),
		"name has 129 bytes":                 getError(s.RevokeToken(ctx, &pollardv1.RevokeTokenRequest{Name: strings.Repeat("a", 129)})),
		"need 3 nodes that are not draining": getError(s.RemoveNode(ctx, &pollardv1.RemoveNodeRequest{Node: "node-1"})),
		`node "node-9" is not in`:            getError(s.RemoveNode(ctx, &pollardv1.RemoveNodeRequest{Node: "node-9"})),
		"shard 0 has no prover":              getError(s.RevokeProver(ctx, &pollardv1.RevokeProverRequest{Prover: "prover-1"})),
		"proofTimeMicros is 199999":          getError(s.SetProofTime(ctx, &pollardv1.SetProofTimeRequest{ProofTimeMicros: 199_999})),
		"must keep the name":                 register("orderer", "orderer-2", "new:1", "", false),
		`orderer "orderer-2" is not in`:      register("orderer", "orderer-2", "new:1", "", true),
		"exists with other settings":         register("node", "node-1", "new:1", "zone-0", false),
		`zone "zone-1" holds`:                register("node", "node-1", "new:1", "zone-1", true),
		"give a zone to all or to none":      register("node", "node-4", "new:1", "", false),
		`address "new" is not`:               register("node", "node-4", "new", "zone-0", false),
	} {
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to contain %q", err, expected)
		}
	}
	if version := m.view.Config.GetVersion(); version != 0 {
		t.Errorf("config version is %d after refused changes, expected 0", version)
	}
}

func TestTokenChangesSurviveAConflictWithTheirOwnProposal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, s := newModel(t, 1, 3, 0, 3)
		for range 20 {
			created, err := s.CreateToken(newAdminContext(t), &pollardv1.CreateTokenRequest{Token: &pollardv1.Token{AllPayers: true, Name: "shop", Scopes: []string{"read"}}})
			requireNoError(t, err)
			hash := sha256.Sum256([]byte(created.GetSecret()))
			if tokens := m.view.Config.GetTokens(); len(tokens) != 2 || !bytes.Equal(tokens[1].GetHash(), hash[:]) {
				t.Fatalf("tokens are %v, expected root and one with the hash of the returned secret", tokens)
			}
			for range 2 { // The second call is a retry after a lost response.
				requireNoError(t, getError(s.RevokeToken(newAdminContext(t), &pollardv1.RevokeTokenRequest{Name: "shop"})))
			}
		}
	})
}

func TestRevocationKeepsEveryCallerID(t *testing.T) {
	m, s := newModel(t, 1, 3, 0, 3)
	for _, name := range []string{"first", "second", "third"} {
		requireNoError(t, getError(s.CreateToken(newAdminContext(t), &pollardv1.CreateTokenRequest{Token: &pollardv1.Token{AllPayers: true, Name: name, Scopes: []string{"read"}}})))
		if name == "second" {
			requireNoError(t, getError(s.RevokeToken(newAdminContext(t), &pollardv1.RevokeTokenRequest{Name: "first"})))
		}
	}
	if names, expected := chain.ListCallerNames(chain.RemoveTokens(m.view.Config)), []string{"root", "first", "second", "third"}; !slices.Equal(names, expected) {
		t.Errorf("the caller names are %q, expected %q", names, expected)
	}
}

func TestTokenCannotCreateOneThatOutlivesIt(t *testing.T) {
	_, s := newModel(t, 1, 3, 0, 3)
	expiry := time.Now().Add(time.Hour).Truncate(time.Microsecond)
	ctx := auth.WithCaller(t.Context(), &auth.Caller{Grant: auth.NewGrant(&wire.TokenConfig{Scopes: []string{"admin"}, ExpiresAt: expiry.UnixMicro()})})
	for name, expiresAt := range map[string]*timestamppb.Timestamp{"never": nil, "later": timestamppb.New(expiry.Add(time.Second)), "same": timestamppb.New(expiry)} {
		err := getError(s.CreateToken(ctx, &pollardv1.CreateTokenRequest{Token: &pollardv1.Token{AllPayers: true, Name: name, Scopes: []string{"read"}, ExpiresAt: expiresAt}}))
		if (err == nil) != (name == "same") {
			t.Errorf("the creation of token %q returns %v", name, err)
		}
	}
}

func TestNewTokenMustExpireAfterTheLedgerTime(t *testing.T) {
	for _, clockOffset := range []time.Duration{24 * time.Hour, -24 * time.Hour} {
		m, s := newModel(t, 1, 3, 0, 3)
		m.view.Timestamp = block.NewTimestamp(time.Now().Add(-clockOffset))
		for _, lifetime := range []time.Duration{0, time.Second} {
			token := &pollardv1.Token{AllPayers: true, Name: "brief", Scopes: []string{"read"}, ExpiresAt: timestamppb.New(m.view.Timestamp.Time().Add(lifetime))}
			if err := getError(s.CreateToken(newAdminContext(t), &pollardv1.CreateTokenRequest{Token: token})); (err == nil) != (lifetime > 0) {
				t.Errorf("with a clock offset of %v, a lifetime of %v returns %v", clockOffset, lifetime, err)
			}
		}
	}
}

func TestSetProofTimeScalesIterationsRoundingUp(t *testing.T) {
	m, s := newModel(t, 1, 3, 0, 3)
	requireNoError(t, getError(s.SetProofTime(t.Context(), &pollardv1.SetProofTimeRequest{ProofTimeMicros: 1_000_000})))
	if iterations := m.view.Config.GetProofIterations(); iterations != 2503 {
		t.Errorf("proof_iterations is %d, expected 2503", iterations)
	}
}
