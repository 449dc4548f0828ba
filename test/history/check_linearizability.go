package history

import (
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"

	api "github.com/pollard-pay/pollard/api/pollard/v1"
)

const porcupineTimeout = 2 * time.Minute

// pairBalances is the state of a pair, and the output of a read.
type pairBalances [2]uint64

// pairTransfer pays amount from element payer of a pair to the other. Its output is true for a success.
type pairTransfer struct {
	payer  int
	amount uint64
}

var pairModel = porcupine.Model{
	Init: func() any { return pairBalances{openingBalance, openingBalance} },
	Step: func(state, input, output any) (bool, any) {
		balances := state.(pairBalances)
		transfer, isTransfer := input.(pairTransfer)
		if !isTransfer {
			return output == state, state
		}
		hasFunds := balances[transfer.payer] >= transfer.amount
		if hasFunds {
			balances[transfer.payer] -= transfer.amount
			balances[1-transfer.payer] += transfer.amount
		}
		return output == hasFunds, balances
	},
}

// checkLinearizability uses only the clients' own times, statuses and balances.
func (c *checker) checkLinearizability() {
	for _, pair := range c.record.Pairs {
		operations := c.listPairTransfers(pair)
		for call, response := range selectResponses[*api.GetAccountsResponse](c.record) {
			if accounts := response.Accounts; len(accounts) == 2 && [2]uint64{accounts[0].Id, accounts[1].Id} == pair {
				operations = append(operations, porcupine.Operation{Call: int64(call.Start), Return: int64(call.End), Output: pairBalances{accounts[0].Balance, accounts[1].Balance}})
				c.incrementCount("porcupine", "reads")
			}
		}
		if result := porcupine.CheckOperationsTimeout(pairModel, operations, porcupineTimeout); result != porcupine.Ok {
			c.reportViolation(RuleLinearizability, "the result for the %d operations on accounts %v is %s", len(operations), pair, result)
		}
	}
}

// listPairTransfers returns one operation per ID, from its first submission to its first outcome.
func (c *checker) listPairTransfers(pair [2]uint64) (operations []porcupine.Operation) {
	isCrossShard := pair[0]%c.record.ShardCount != pair[1]%c.record.ShardCount
	isListed := map[operationKey]bool{}
	for _, call := range c.record.Calls {
		response, ok := call.Response.Message.(receiptList)
		if !ok {
			continue
		}
		for _, receipt := range response.GetReceipts() {
			key, payer, isFinal := getKey(receipt), slices.Index(pair[:], receipt.From), receipt.Status == api.Status_STATUS_FINAL
			// Until finish-upgrade, a rejection of cluster version 4 may miss a concurrent credit from another shard.
			isFromVersion4 := isCrossShard && !isFinal && c.mayPrecedeAsOfHeight(receipt)
			if payer < 0 || isListed[key] || !isOrdered(receipt.Status) || isFromVersion4 || len(c.submissions[key]) == 0 {
				continue
			}
			isListed[key] = true
			first := c.submissions[key][0]
			operations = append(operations, porcupine.Operation{Call: int64(first.call.Start), Return: int64(call.End), Input: pairTransfer{payer, first.request.Amount}, Output: isFinal})
			c.incrementCount("porcupine", strings.ToLower(strings.TrimPrefix(receipt.Status.String(), "STATUS_")))
		}
	}
	return operations
}
