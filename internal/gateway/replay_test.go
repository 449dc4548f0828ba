package gateway

import (
	"encoding/json"
	"maps"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/admission"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/query"
)

func TestPossibleReplayGetsNoTemporaryRefusal(t *testing.T) {
	f := newFixture(t)
	f.chain.lacksMajority.Store(true)
	transfers := newTransfers(1, 0)
	for mark, expected := range map[string]string{
		rpc.ReplayPossible: "UNKNOWN:unavailable REFUSED:invalid", rpc.ReplayNever: "REFUSED:unavailable REFUSED:invalid",
	} {
		ctx, info := connect.NewClientContext(t.Context())
		info.RequestHeader().Set(rpc.ReplayHeader, mark)
		response, err := f.newClient("transfer").CreateTransfers(ctx, &pollardv1.CreateTransfersRequest{Transfers: transfers})
		requireNoError(t, err)
		requireOutcomes(t, response.GetReceipts(), expected)

		stream, err := f.newClient("transfer").SubmitTransfers(ctx)
		requireNoError(t, err)
		requireNoError(t, stream.Send(&pollardv1.SubmitTransfersRequest{Transfers: transfers}))
		streamed, err := stream.Receive()
		requireNoError(t, err)
		requireOutcomes(t, streamed.GetBatches()[0].GetReceipts(), expected)
	}
}

// paidNode has a record of every operation.
type paidNode struct{ fakeNode }

func (*paidNode) Query(_ block.ShardID, _ block.Height, _ *wire.ShardQuery, _ query.Options, done func(*wire.ShardAnswer, error)) {
	done(&wire.ShardAnswer{Operations: [][]byte{(&block.Operation{From: 1, To: 2, Amount: 1}).AppendEncoding(nil)}}, nil)
}

// newRefusedPayment returns a node, a token and the body of a payment that fails for cause, which errors.json names.
func newRefusedPayment(t *testing.T, cause string) (f *fixture, token, body string) {
	f, token, body = newFixture(t), "transfer", `{"transfers": [{"id": "`+testID+`", "from": 1, "to": 2, "amount": 1}]}`
	changeConfig := func(change func(*wire.Config)) {
		f.chain.commit(func(view *chain.View) { change(view.Config) })
		f.chain.catchUp()
	}
	revokeToken := func(config *wire.Config) {
		config.RevokedTokenNames, config.RevokedTokenDigests = []string{token}, [][]byte{chain.DigestToken(token, config.Tokens[1].GetHash())}
		config.Tokens = slices.Delete(config.Tokens, 1, 2)
	}
	expireToken := func(age time.Duration) {
		changeConfig(func(config *wire.Config) { config.Tokens[1].ExpiresAt = time.Now().Add(-age).UnixMicro() })
	}
	switch cause {
	case "empty batch":
		body = "{}"
	case "missing scope":
		token = "read"
	case "unknown token":
		changeConfig(revokeToken)
		token = "unknown"
	case "revoked token":
		f.requirePayment(t, token)
		changeConfig(revokeToken)
	case "token revoked before a restart":
		changeConfig(revokeToken)
	case "expired token":
		expireToken(time.Minute)
	case "token that expired an hour ago":
		expireToken(time.Hour)
	case "seal after the payment":
		f = newFixtureWithoutServer(t, new(paidNode))
		f.startServer(t)
		fallthrough
	case "seal":
		changeConfig(func(config *wire.Config) { config.Seal = new(wire.Seal) })
	case "memory limit":
		ctx, call := f.gateway.admission.NewCall(t.Context())
		requireNoError(t, call.Admit(admission.Token{Name: token}, admission.ClassPayment, maps.All(http.Header{})))
		admission.AdjustMemory(ctx, testMemoryBytes)
	default:
		t.Fatalf("errors.json has the unknown cause %q", cause)
	}
	return f, token, body
}

func TestPossibleReplayIsToldOfNoEffectOnlyIfThatHoldsForEveryCopy(t *testing.T) {
	var rules []struct {
		Code                            connect.Code
		HadNoEffect                     bool
		HiddenFromReplay, ShownToReplay []string
	}
	table, err := os.ReadFile("../../test/resendrules/errors.json")
	requireNoError(t, err)
	requireNoError(t, json.Unmarshal(table, &rules))
	for _, rule := range rules {
		for _, cause := range slices.Concat(rule.HiddenFromReplay, rule.ShownToReplay) {
			t.Run(cause, func(t *testing.T) {
				f, token, body := newRefusedPayment(t, cause)
				for _, mark := range []string{rpc.ReplayNever, rpc.ReplayPossible, ""} {
					request := f.newRequest(t, token, "CreateTransfers", "application/json", strings.NewReader(body))
					request.Header.Del(rpc.ReplayHeader)
					if mark != "" {
						request.Header.Set(rpc.ReplayHeader, mark)
					}
					response, err := f.server.Client().Do(request)
					requireNoError(t, err)
					var answer struct{ Code connect.Code }
					requireNoError(t, json.NewDecoder(response.Body).Decode(&answer))
					requireNoError(t, response.Body.Close())
					expected := rule.Code
					if mark != rpc.ReplayNever && slices.Contains(rule.HiddenFromReplay, cause) {
						expected = connect.CodeUnavailable
					}
					if answer.Code != expected || !rule.HadNoEffect {
						t.Errorf("with the header %q the code is %s, expected %s, which has hadNoEffect %t", mark, answer.Code, expected, rule.HadNoEffect)
					}
				}
			})
		}
	}
}
