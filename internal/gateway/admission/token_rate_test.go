package admission

import (
	"fmt"
	"testing"
	"time"
)

func TestTokensShareTheRateOfTheirCreators(t *testing.T) {
	getWait := func() time.Duration { return 0 }
	policy, now := NewPolicy(1<<30, 64, Meter{GetCoreWait: getWait, GetProverWait: getWait}), time.Unix(1000, 0)
	root := Token{Name: "root", RateLimit: 100}
	// sendAll returns the operations and the reads that ten new tokens of creator are allowed at once.
	sendAll := func(creator *Token) (operationCount, readCount int) {
		for index := range 10 {
			token := Token{Name: fmt.Sprint(creator.Name, index), RateLimit: creator.RateLimit, Creator: creator}
			decision := policy.AdmitOperations(now, token, 20, func(count int) int { return count })
			if (decision.RetryAfter > 0) != (decision.Count < 20) {
				t.Errorf("the decision is %+v, expected a delay exactly with a refusal", decision)
			}
			operationCount += decision.Count
			if policy.AdmitReads(now, token, ClassLookup, 10, false) == 0 {
				readCount += 10
			}
		}
		return operationCount, readCount
	}
	if operationCount, readCount := sendAll(&Token{Name: "child", RateLimit: 30, Creator: &root}); operationCount != 30 || readCount != 30 {
		t.Errorf("the tokens of a creator with a rate of 30 get %d operations and %d reads", operationCount, readCount)
	}
	if operationCount, readCount := sendAll(&root); operationCount != 70 || readCount != 70 {
		t.Errorf("the root's other tokens get %d operations and %d reads, expected the remaining 70", operationCount, readCount)
	}
}

func TestSuccessorOfACreatorWithAnotherRateHasItsOwnBuckets(t *testing.T) {
	getWait := func() time.Duration { return 0 }
	merchant := Token{Name: "merchant", RateLimit: 100, Creator: &Token{Name: "platform", RateLimit: 100}}
	for _, successorRate := range []uint64{5000, 0} {
		policy, now := NewPolicy(1<<30, 64, Meter{GetCoreWait: getWait, GetProverWait: getWait}), time.Unix(1000, 0)
		admit := func(token Token, count int) int {
			return policy.AdmitOperations(now, token, count, func(count int) int { return count }).Count
		}
		admit(merchant, 60)
		admit(Token{Name: "platform", RateLimit: successorRate}, 200)
		if count := admit(Token{Name: "shop", RateLimit: 100, Creator: merchant.Creator}, 100); count != 40 {
			t.Errorf("beside a successor with the rate %d, a created token gets %d operations, expected the remaining 40", successorRate, count)
		}
	}
}
