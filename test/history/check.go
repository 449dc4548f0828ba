package history

import (
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"
	"time"

	api "github.com/pollard-pay/pollard/api/pollard/v1"
)

// Rule names a guarantee that a record can violate.
type Rule string

// The rules. Package faults maps the promises of docs/guarantees.md to them.
const (
	RuleFinality        Rule = "finality"        // An outcome is in the chain, at its receipt's height, permanently.
	RuleChain           Rule = "chain"           // All readers see one sequence of blocks, each extending its shard.
	RuleBalance         Rule = "balance"         // A read at a height equals the model at that height.
	RuleSupply          Rule = "supply"          // All balances sum to the supply.
	RuleRealTime        Rule = "real-time"       // A call reflects all that any client knew before it started.
	RuleLinearizability Rule = "linearizability" // Porcupine finds an order, without using heights or the feed.
	RuleAcceptance      Rule = "acceptance"      // A pending receipt is ordered as given, or reported dropped and never ordered.
	RuleIdentity        Rule = "identity"        // An ID runs once, with the fields of a request that was sent.
	RuleRefusal         Rule = "refusal"         // A refusal or an error has a cause, and a refusal has no effect.
	RuleExecution       Rule = "execution"       // Each success and each rejection follows from the model's state, also at its asOfHeight.
	RuleBatchOrder      Rule = "batch-order"     // One payer's operations in a batch run in request order.
	RuleProtocol        Rule = "protocol"        // A response has the elements of its request.
	RuleCompletion      Rule = "completion"      // The cluster heals and settles every operation.
	RuleEvidence        Rule = "evidence"        // Evidence verifies against the chain, and shows the outcome or a fresh balance.
	RuleBacklog         Rule = "backlog"         // No shard exceeds the cap on unordered blocks.
	RuleAtomicity       Rule = "atomicity"       // Linked transfers succeed together, or one has a cause to fail.
	RuleAccountCreation Rule = "account-creation"
	RuleStatement       Rule = "statement"
	RuleFeed            Rule = "feed"
)

// Rules lists every rule.
var Rules = []Rule{
	RuleFinality, RuleChain, RuleBalance, RuleSupply, RuleRealTime, RuleLinearizability, RuleAcceptance, RuleIdentity, RuleRefusal,
	RuleExecution, RuleBatchOrder, RuleProtocol, RuleCompletion, RuleEvidence, RuleBacklog, RuleAtomicity, RuleAccountCreation, RuleStatement, RuleFeed,
}

const maxPrintedViolations = 3

// Verdict is the result of Check.
type Verdict struct {
	Violations map[Rule][]string
	// Counts shows what the record exercised: by group, the number of each kind of call, receipt and event.
	Counts map[string]map[string]int
	// DroppedCounts has the pending receipts whose block was never ordered.
	DroppedCounts map[ShardEpoch]int
}

// ShardEpoch names one epoch of one shard.
type ShardEpoch struct {
	Shard uint32
	Epoch uint64
}

// blockName identifies a sealed block, also if a later leader adopts it.
type blockName struct {
	ShardEpoch
	number uint64
}

func (v *Verdict) String() string {
	var text strings.Builder
	for _, group := range slices.Sorted(maps.Keys(v.Counts)) {
		fmt.Fprintf(&text, "%s: %s\n", group, strings.TrimPrefix(fmt.Sprint(v.Counts[group]), "map"))
	}
	for _, rule := range slices.Sorted(maps.Keys(v.Violations)) {
		examples := v.Violations[rule]
		fmt.Fprintf(&text, "FAIL: %d violations of rule %s\n  %s\n", len(examples), rule, strings.Join(examples[:min(len(examples), maxPrintedViolations)], "\n  "))
	}
	if len(v.Violations) == 0 {
		text.WriteString("PASS: 0 violations\n")
	}
	return text.String()
}

func (v *Verdict) reportViolation(rule Rule, format string, arguments ...any) {
	v.Violations[rule] = append(v.Violations[rule], fmt.Sprintf(format, arguments...))
}

func (v *Verdict) incrementCount(group, name string) {
	if v.Counts[group] == nil {
		v.Counts[group] = map[string]int{}
	}
	v.Counts[group][name]++
}

// checker takes the reference blocks and feed as the cluster's claim of what happened. It verifies the claim
// against the requests and the model, and then every response against the claim.
type checker struct {
	*Verdict
	record *Record
	// knownHeights[i] is the greatest height in the responses of record.Calls[:i].
	knownHeights []uint64
	blocks       map[uint64]*api.Block
	blockHeights map[blockName]uint64
	// firstFormat5Height is that of the first of blocks with format 5 or later, or 0.
	firstFormat5Height uint64
	events             []*api.TransferEvent
	outcomes           map[operationKey]*api.TransferEvent
	batches            [][]*submission
	submissions        map[operationKey][]*submission
	// receipts has those of all submissions and lookups.
	receipts map[operationKey][]*api.Receipt
	model    *model
}

// Check verifies a record against every rule.
func Check(record *Record) *Verdict {
	c := &checker{
		Verdict:      &Verdict{Violations: map[Rule][]string{}, Counts: map[string]map[string]int{}, DroppedCounts: map[ShardEpoch]int{}},
		record:       record,
		blocks:       map[uint64]*api.Block{},
		blockHeights: map[blockName]uint64{},
		outcomes:     map[operationKey]*api.TransferEvent{},
		submissions:  map[operationKey][]*submission{},
		model:        newModel(record),
	}
	c.indexCalls()
	c.indexSubmissions()
	c.indexReceipts()
	c.checkContradictions()
	if !record.IsComplete {
		c.reportViolation(RuleCompletion, "the record is incomplete, so receipts were compared only with each other")
		return c.Verdict
	}
	c.checkBlocks()
	c.checkFeed()
	c.replayEvents()
	c.checkSubmissions()
	c.checkGroups()
	c.checkEscrows()
	c.checkRequestOrder()
	c.checkEscrowUse()
	c.checkSealRefusals()
	c.checkLookups()
	c.checkClosures()
	c.checkCreations()
	c.checkReferences()
	c.checkHoldLists()
	c.checkBalances()
	c.checkSupply()
	c.checkTotals()
	c.checkStatements()
	c.checkStatuses()
	c.checkFoundHeights()
	c.checkTransferEvidence()
	c.checkBalanceEvidence()
	c.checkLinearizability()
	return c.Verdict
}

func (c *checker) indexCalls() {
	height := c.record.OpeningHeight
	c.knownHeights = []uint64{height}
	for _, call := range c.record.Calls {
		height = max(height, getResponseHeight(call))
		c.knownHeights = append(c.knownHeights, height)
		switch call.ErrorCode {
		case "":
			c.incrementCount("responses", strings.TrimSuffix(string(call.Request.ProtoReflect().Descriptor().Name()), "Request"))
		case "invalid_argument", "out_of_range", "not_found", "unauthenticated", "permission_denied", "failed_precondition":
			if c.isSealRefusal(call) {
				c.incrementCount("errors", "sealed") // checkSealRefusals requires its cause.
				continue
			}
			// The workload's requests are valid, and name only accounts, heights and cursors that a response has shown.
			c.reportViolation(RuleRefusal, "%v: a valid request failed permanently: %s", call, call.Error)
		default:
			c.incrementCount("errors", call.ErrorCode)
		}
	}
}

// getResponseHeight returns the greatest height that a response shows to be ordered.
func getResponseHeight(call *Call) (height uint64) {
	switch response := call.Response.Message.(type) {
	case *api.ListBlocksResponse:
		return max(response.Height, getMaxHeight(response.Blocks))
	case *api.WatchTransfersResponse:
		return getMaxHeight(response.Events)
	case *api.SubmitTransfersResponse:
		for _, batch := range response.Batches {
			height = max(height, getMaxHeight(batch.Receipts))
		}
	case receiptList:
		return getMaxHeight(response.GetReceipts())
	case heightGetter:
		return response.GetHeight()
	}
	return height
}

type heightGetter interface{ GetHeight() uint64 }

func getMaxHeight[T heightGetter](elements []T) (height uint64) {
	for _, element := range elements {
		height = max(height, element.GetHeight())
	}
	return height
}

// getKnownHeight returns the greatest height that any client had received before start.
func (c *checker) getKnownHeight(start time.Duration) uint64 {
	return c.knownHeights[sort.Search(len(c.record.Calls), func(index int) bool { return c.record.Calls[index].End >= start })]
}
