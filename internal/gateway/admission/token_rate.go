package admission

import (
	"fmt"
	"iter"
	"math"
	"time"
)

// rateBuckets each get a token's whole rate, so that its reads block neither its payments nor the live page.
type rateBuckets struct{ reads, statusReads, operations bucket }

func (b *rateBuckets) getReadBucket(class Class) *bucket {
	if class == ClassStatus {
		return &b.statusReads
	}
	return &b.reads
}

// iterateLimits yields the buckets and the rate of token, if it has a limit, and those of its creators. The caller holds the mutex.
func (p *Policy) iterateLimits(token *Token) iter.Seq2[*rateBuckets, float64] {
	return func(yield func(*rateBuckets, float64) bool) {
		for current := token; current != nil && current.RateLimit > 0; current = current.Creator {
			bucketsByRate := p.getAccount(current.Name).bucketsByRate
			if bucketsByRate[current.RateLimit] == nil {
				bucketsByRate[current.RateLimit] = new(rateBuckets)
			}
			if !yield(bucketsByRate[current.RateLimit], float64(current.RateLimit)) {
				return
			}
		}
	}
}

// DescribeRateLimit returns the subject of a refusal's message. unit is what the limit counts.
func (t Token) DescribeRateLimit(unit string) string {
	description := fmt.Sprintf("token %q is above its rate limit of %d %s a second", t.Name, t.RateLimit, unit)
	for creator := t.Creator; creator != nil; creator = creator.Creator {
		description += fmt.Sprintf(", or the %d that it shares with its creator %q", creator.RateLimit, creator.Name)
	}
	return description
}

// AdmitReads takes count elements from the token's rates for class and returns 0, or takes none and returns the
// time until the rates allow them. With isForced it always takes them.
func (p *Policy) AdmitReads(now time.Time, token Token, class Class, count int, isForced bool) (retryAfter time.Duration) {
	if token.RateLimit == 0 {
		return 0
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for limited, rate := range p.iterateLimits(&token) {
		reads := limited.getReadBucket(class)
		reads.refill(now, rate)
		retryAfter = max(retryAfter, reads.computeWait(rate-float64(count), rate))
	}
	if retryAfter == 0 || isForced {
		for limited := range p.iterateLimits(&token) {
			limited.getReadBucket(class).deficit += float64(count)
		}
	}
	return retryAfter
}

// ReturnRead undoes AdmitReads of one element, for a call that is refused after all.
func (p *Policy) ReturnRead(token Token, class Class) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for limited := range p.iterateLimits(&token) {
		reads := limited.getReadBucket(class)
		reads.deficit = max(reads.deficit-1, 0)
	}
}

// findAvailableOperations returns the number of operations that the token's rates allow now. The caller holds the mutex.
func (p *Policy) findAvailableOperations(now time.Time, token *Token) float64 {
	available := math.Inf(1)
	for limited, rate := range p.iterateLimits(token) {
		limited.operations.refill(now, rate)
		available = min(available, rate-limited.operations.deficit)
	}
	return available
}

// takeOperations takes count operations from the token's rates, and returns the time until they allow refusedCount more.
// The caller holds the mutex.
func (p *Policy) takeOperations(token *Token, count, refusedCount int) (retryAfter time.Duration) {
	for limited, rate := range p.iterateLimits(token) {
		limited.operations.deficit += float64(count)
		if refusedCount > 0 {
			retryAfter = max(retryAfter, limited.operations.computeWait(max(rate-float64(refusedCount), 0), rate))
		}
	}
	return retryAfter
}
