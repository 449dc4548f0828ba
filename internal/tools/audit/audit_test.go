package audit

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/evidence"
	"github.com/pollard-pay/pollard/internal/ledger/ledgertest"
	"github.com/pollard-pay/pollard/internal/ledger/proof"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const testIterations = 8

var proverKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// fakeSource serves a test chain. Its prover signs whatever is ordered, as one with a stolen key would.
type fakeSource struct {
	*ledgertest.Chain
	t           *testing.T
	raw         []*pollardv1.RawBlock
	alterExport func(height uint64, accounts []client.Account) []client.Account
}

func newFakeSource(t *testing.T, blockCount int) *fakeSource {
	s := &fakeSource{Chain: ledgertest.NewChain(t, rand.New(rand.NewPCG(6, 6)).IntN), t: t}
	s.ChangesRules = blockCount > batchBlocks
	s.AppendRandomBlocks(blockCount)
	s.proveNewBlocks()
	s.setConfig(1, func(*wire.Config) {})
	return s
}

func (s *fakeSource) proveNewBlocks() {
	for _, ordered := range s.Blocks[len(s.raw):] {
		s.raw = append(s.raw, &pollardv1.RawBlock{
			Entry: ordered.Entry.AppendEncoding(nil), Body: ordered.EncodedBody,
			Proof: proof.Prove(proverKey, []block.Hash{ordered.Header.Hash()}, testIterations),
		})
	}
}

func (s *fakeSource) setConfig(height int, alter func(*wire.Config)) {
	config := &wire.Config{ProofIterations: testIterations, Provers: []*wire.ProverConfig{{PublicKey: proverKey.Public().(ed25519.PublicKey)}}}
	config.LimitRules = s.Rules.GetEncoding()
	alter(config)
	var err error
	if s.raw[height-1].Config, err = proto.Marshal(config); err != nil {
		s.t.Fatal(err)
	}
}

// orderBlock appends a proven block of shard 1, in which account 1 is not frozen.
func (s *fakeSource) orderBlock(fill func(*state.Builder)) {
	s.AppendBlock(1, func(builder *state.Builder) {
		builder.Execute(&block.Operation{ID: block.OperationID{1, byte(s.Height())}, Kind: block.KindUnfreeze, From: 1})
		fill(builder)
	})
	s.proveNewBlocks()
}

func (s *fakeSource) orderOperation(operation block.Operation) {
	s.orderBlock(func(builder *state.Builder) {
		if result := builder.Execute(&operation).Result; result != block.ResultOK {
			s.t.Fatalf("%+v has result %s", operation, result)
		}
	})
}

func (s *fakeSource) orderUnknownPayee(payee block.AccountID, asOfHeight block.OptionalHeight) {
	details := new(block.Details)
	details.Resolved.UnknownPayee, details.Resolved.AsOfHeight = payee, asOfHeight
	s.orderBlock(func(builder *state.Builder) {
		builder.Execute(&block.Operation{ID: block.OperationID{5, byte(s.Height())}, From: 1, To: payee, Amount: 1, Details: details})
	})
}

// sendCredit orders a payment of 1 from account 2 to account 1, and returns its key.
func (s *fakeSource) sendCredit() block.Key {
	payment := &block.Operation{ID: block.OperationID{2, byte(s.Height())}, From: 2, To: 1, Amount: 1}
	if len(s.AppendBlock(2, func(builder *state.Builder) { builder.Execute(payment) }).Outbox) != 1 {
		s.t.Fatal("the payment was rejected")
	}
	return payment.Key()
}

func (s *fakeSource) consumeSegments(segments ...block.InboxSegment) {
	s.orderBlock(func(builder *state.Builder) {
		for _, segment := range segments {
			builder.ConsumeSegment(segment)
		}
	})
}

func (s *fakeSource) GetChain(_ context.Context, height *uint64) (*pollardv1.GetChainResponse, error) {
	if height == nil {
		height = proto.Uint64(uint64(s.Height()))
	}
	genesis, err := evidence.EncodeGenesis(s.Genesis)
	return &pollardv1.GetChainResponse{
		ChainId: s.ChainID.String(), Height: *height, ChainHash: s.GetChainHash(block.Height(*height)).String(), Genesis: genesis,
	}, err
}

func (s *fakeSource) ListRawBlocks(_ context.Context, fromHeight uint64, limit uint32) ([]*pollardv1.RawBlock, error) {
	blocks := s.raw[fromHeight-1:]
	return blocks[:min(len(blocks), int(limit), 100)], nil
}

func (s *fakeSource) ExportAccounts(_ context.Context, height *uint64, handle func([]client.Account) error) (uint64, error) {
	var accounts []client.Account
	for _, id := range slices.Sorted(maps.Keys(s.Snapshots[*height].Accounts)) {
		a := s.Snapshots[*height].Accounts[id]
		accounts = append(accounts, describeAccount(id, *height, a.Account, a.Incoming, a.Excess))
		accounts[len(accounts)-1].Asset = fmt.Sprint("asset-", a.Asset)
	}
	if s.alterExport != nil {
		accounts = s.alterExport(*height, accounts)
	}
	return *height, handle(accounts)
}

func TestHonestChainPasses(t *testing.T) {
	source := newFakeSource(t, batchBlocks+20)
	for _, height := range []uint64{0, 9, uint64(source.Height())} {
		report, err := Run(t.Context(), source, Options{Height: &height, ChainHash: source.GetChainHash(block.Height(height))})
		if err != nil {
			t.Fatalf("height %d: %v", height, err)
		}
		var creditCount uint64
		for _, payment := range source.Payments() {
			if uint64(payment.Height) <= height && payment.From.Shard(ledgertest.ShardCount) != payment.To.Shard(ledgertest.ShardCount) {
				creditCount++
			}
		}
		created := maps.Clone(source.Snapshots[height].Accounts)
		maps.DeleteFunc(created, func(id block.AccountID, _ ledgertest.Account) bool { return id.IsSystem(ledgertest.ShardCount) })
		if report.ProofCount != height || report.ConsumedCreditCount+report.IncomingCreditCount != creditCount ||
			report.AccountCount != uint64(len(created)) {
			t.Errorf("the report at height %d with %d credits is %+v", height, creditCount, *report)
		}
	}
}

func TestRefundOfADivertedCreditThatIsNotRefundableHasValidFacts(t *testing.T) {
	source, limits := newFakeSource(t, 20), new(block.Details)
	limits.SetLimitChanges(block.Limits{block.DailyCreditLimit: block.NewLimit(0)})
	source.orderOperation(block.Operation{ID: block.OperationID{4}, Kind: block.KindSetLimits, From: 4, Details: limits})
	split := block.Operation{ID: block.OperationID{5}, Kind: block.KindSplit, From: 1, Amount: 2, Details: &block.Details{
		Legs: []block.Leg{{To: 4, Amount: 1}, {To: 7, Amount: 1}}, Extension: block.Extension{Refunder: 7},
	}}
	source.orderOperation(split)
	// A leader finds no totals if the payment is committed, and otherwise the diverted amount. A later release subtracts from either.
	for index, diverted := range []uint64{0, 1, math.MaxUint64} {
		refund := block.Operation{ID: block.OperationID{6, byte(index)}, Kind: block.KindRefund, From: 4, To: 1, Amount: 1, Details: &block.Details{Target: split.Key()}}
		refund.InheritFromPayment(block.PaymentTotals{Diverted: diverted})
		source.orderBlock(func(builder *state.Builder) { builder.Execute(&refund) })
	}
	// The fixture's accounts lack these blocks, so only the last step of the audit fails.
	if _, err := Run(t.Context(), source, Options{}); err == nil || !strings.HasPrefix(err.Error(), "the cluster serves account") {
		t.Errorf("error is %v, expected none before the comparison of the accounts", err)
	}
}

func moveBalanceAt(alteredHeight uint64) func(*fakeSource) {
	return func(s *fakeSource) {
		s.alterExport = func(height uint64, accounts []client.Account) []client.Account {
			if height == alteredHeight {
				accounts[0].Balance--
				accounts[3].Balance++
			}
			return accounts
		}
	}
}

func newRefund(id byte, payment block.Key, paid uint64) block.Operation {
	return block.Operation{ID: block.OperationID{3, id}, Kind: block.KindRefund, From: 1, To: 2, Amount: 1, Details: &block.Details{
		Target: payment, Resolved: block.Resolved{PaidAmount: paid},
	}}
}

func TestTamperedDataFails(t *testing.T) {
	const blockCount = 6
	for _, test := range []struct {
		name, expected string
		tamper         func(*fakeSource)
	}{
		{"genesis", "chain ID", func(s *fakeSource) { s.Genesis.Supply++ }},
		{"opening balance", "opening balances of shard 1", moveBalanceAt(0)},
		{"served balance", "the cluster serves account", moveBalanceAt(blockCount)},
		{"served limit", "the cluster serves account", func(s *fakeSource) {
			s.alterExport = func(height uint64, accounts []client.Account) []client.Account {
				accounts[0].OverdraftLimit += height
				return accounts
			}
		}},
		{"served asset", "is served with the code", func(s *fakeSource) {
			s.alterExport = func(_ uint64, accounts []client.Account) []client.Account {
				accounts[3].Asset = "PTS"
				return accounts
			}
		}},
		{"credit in another asset", "not the next ones", func(s *fakeSource) {
			s.sendCredit()
			s.Inboxes[1][0].Credits[0].To = block.NewOverflowAccountID(1, 1, ledgertest.ShardCount)
			s.consumeSegments(s.Inboxes[1]...)
		}},
		{"omitted account", "out of sequence", func(s *fakeSource) {
			s.alterExport = func(_ uint64, accounts []client.Account) []client.Account { return accounts[1:] }
		}},
		{"truncated export", "has 5 of 20 accounts", func(s *fakeSource) {
			s.alterExport = func(_ uint64, accounts []client.Account) []client.Account { return accounts[:5] }
		}},
		{"header", "height 3: chain hash", func(s *fakeSource) { s.raw[2].Entry[100]++ }},
		{"omitted block", "the entry has height 4", func(s *fakeSource) { s.raw[2] = s.raw[3] }},
		{"truncated chain", "the response has 0 blocks", func(s *fakeSource) { s.raw = s.raw[:4] }},
		{"reported chain hash", "the cluster reports", func(s *fakeSource) { s.Blocks[blockCount-1].Entry.ChainHash[0]++ }},
		{"body", "BodyHash", func(s *fakeSource) {
			s.Blocks[0].Body.Operations[0].Reference += "!"
			s.raw[0].Body = s.Blocks[0].Body.Encode()
		}},
		{"damaged proof", "invalid proof", func(s *fakeSource) { s.raw[2].Proof[200]++ }},
		{"missing proof", "invalid proof", func(s *fakeSource) { s.raw[0].Proof = nil }},
		{"another block's proof", "does not cover", func(s *fakeSource) { s.raw[2].Proof = s.raw[1].Proof }},
		{"unregistered prover", "not registered", func(s *fakeSource) { s.setConfig(1, func(c *wire.Config) { c.Provers = nil }) }},
		{"revoked prover", "height 4: invalid proof", func(s *fakeSource) { s.setConfig(4, func(c *wire.Config) { c.Provers[0].Revoked = true }) }},
		{"cheap proof", "iterations", func(s *fakeSource) { s.setConfig(4, func(c *wire.Config) { c.ProofIterations++ }) }},
		{"proven overdraft", "expected insufficient_funds", func(s *fakeSource) {
			s.orderBlock(func(b *state.Builder) {
				b.Execute(&block.Operation{ID: block.OperationID{3}, From: 1, To: 2, Amount: 1 << 40}).Result = block.ResultOK
			})
		}},
		{"reused ID", "used by two operations", func(s *fakeSource) {
			s.orderOperation(block.Operation{ID: block.OperationID{3}, From: 1, To: 2, Amount: 1})
			s.orderOperation(block.Operation{ID: block.OperationID{3}, From: 1, To: 4, Amount: 1})
		}},
		{"missing payee", "does not exist", func(s *fakeSource) {
			s.orderOperation(block.Operation{ID: block.OperationID{3}, From: 1, To: 3000, Amount: 1})
		}},
		{"known payee rejected as unknown", "unknown payee 2,", func(s *fakeSource) { s.orderUnknownPayee(2, block.NewOptionalHeight(1)) }},
		{"unknown payee without a height", "unknown payee 3000,", func(s *fakeSource) { s.orderUnknownPayee(3000, 0) }},
		{"rejection as of its own height", "not below its block's", func(s *fakeSource) { s.orderUnknownPayee(3000, block.NewOptionalHeight(blockCount+1)) }},
		{"created payee rejected as unknown", "height 9: operation", func(s *fakeSource) {
			var payee block.AccountID
			s.orderBlock(func(b *state.Builder) {
				payee = b.Execute(&block.Operation{ID: block.OperationID{4}, Kind: block.KindCreateAccount, Details: &block.Details{Shard: 1}}).Details.Resolved.Account
			})
			s.orderUnknownPayee(payee, block.NewOptionalHeight(blockCount)) // This one is valid.
			s.orderUnknownPayee(payee, block.NewOptionalHeight(blockCount+1))
		}},
		{"refund of no payment", "the history has 0 and 0", func(s *fakeSource) {
			s.orderOperation(newRefund(1, block.Key{From: 2, ID: block.OperationID{4}}, 1))
		}},
		{"second refund", "the history has 1 and 1", func(s *fakeSource) {
			payment := s.sendCredit()
			s.consumeSegments(s.Inboxes[1]...)
			s.orderOperation(newRefund(1, payment, 1))
			s.orderOperation(newRefund(2, payment, 1))
		}},
		{"refund with another external ID", "does not inherit the external ID", func(s *fakeSource) {
			payment := s.sendCredit()
			s.consumeSegments(s.Inboxes[1]...)
			refund := newRefund(1, payment, 1)
			refund.Details.Resolved.InheritedExternalID = "order 17"
			s.orderOperation(refund)
		}},
		{"refund of a refund", "the history has 0 and 0", func(s *fakeSource) {
			refund := block.Operation{ID: block.OperationID{4}, Kind: block.KindRefund, From: 4, To: 1, Amount: 1}
			payment := block.Operation{ID: block.OperationID{5}, From: 1, To: 4, Amount: 1, Details: new(block.Details)}
			payment.Details.Force = true // Account 4 may have an incoming limit.
			refund.Details = &block.Details{Target: payment.Key(), Resolved: block.Resolved{PaidAmount: 1}}
			second := newRefund(1, refund.Key(), 1)
			second.To = refund.From
			for _, operation := range []block.Operation{payment, refund, second} {
				s.orderOperation(operation)
			}
		}},
		{"skipped segment", "not the next ones", func(s *fakeSource) {
			s.sendCredit()
			s.sendCredit()
			s.consumeSegments(s.Inboxes[1][1:]...)
		}},
		{"invented segment", "not the next ones", func(s *fakeSource) {
			s.consumeSegments(append(s.Inboxes[1], block.InboxSegment{Height: 99, Credits: []block.Credit{{From: 2, To: 1, Amount: 5}}})...)
		}},
		{"altered credit", "not the next ones", func(s *fakeSource) {
			s.sendCredit()
			s.Inboxes[1][0].Credits[0].Amount++
			s.consumeSegments(s.Inboxes[1]...)
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			source := newFakeSource(t, blockCount)
			test.tamper(source)
			if _, err := Run(t.Context(), source, Options{}); err == nil || !strings.Contains(err.Error(), test.expected) {
				t.Fatalf("error is %v, expected one with %q", err, test.expected)
			}
		})
	}
}

func TestReportNamesAKeyThatOnlyTheClusterLists(t *testing.T) {
	source, otherKey := newFakeSource(t, 4), ed25519.NewKeyFromSeed(slices.Repeat([]byte{1}, ed25519.SeedSize))
	source.raw[3].Proof = proof.Prove(otherKey, []block.Hash{source.Blocks[3].Header.Hash()}, testIterations)
	source.setConfig(4, func(c *wire.Config) { c.Provers[0].PublicKey = otherKey.Public().(ed25519.PublicKey) })
	expected := []string{fmt.Sprintf("%x", proverKey.Public()), fmt.Sprintf("%x", otherKey.Public())}
	slices.Sort(expected)
	if report, err := Run(t.Context(), source, Options{}); err != nil || !slices.Equal(report.ProverKeys, expected) {
		t.Errorf("the audit returns %v, %v, expected prover keys %v", report, err, expected)
	}
}

func TestUnexpectedChainHashFails(t *testing.T) {
	if _, err := Run(t.Context(), newFakeSource(t, 2), Options{ChainHash: block.Hash{1}}); err == nil {
		t.Fatal("the audit passes with another chain hash")
	}
}

func TestFactsAreCheckedAcrossChunksAndGroups(t *testing.T) {
	chain := ledgertest.NewChain(t, rand.New(rand.NewPCG(7, 7)).IntN)
	chain.AppendRandomBlocks(600)
	log, err := newFactLog(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer log.close()
	log.chunkBytes, log.groupFacts = 60, 4
	checkAfter := func(blocks []ledgertest.Block) error {
		for _, ordered := range blocks {
			if err := log.recordBody(ordered.Body, ledgertest.ShardCount); err != nil {
				t.Fatal(err)
			}
		}
		return (&auditor{facts: log}).checkFacts(t.Context())
	}
	if err := checkAfter(chain.Blocks); err != nil || log.fileSize.Load() == 0 {
		t.Fatalf("an honest history with %d bytes on disk gives %v", log.fileSize.Load(), err)
	}
	if checkAfter(chain.Blocks[:1]) == nil {
		t.Fatal("a repetition of the first block passes")
	}
}
