package admission

import "context"

// maxPageSeconds is the share of a token's rate that one page may take. ChargeRead counts a page afterwards, so each
// page delays the next by up to that, which must be far below a client's timeout.
const maxPageSeconds = 5

// LimitPageSize returns elementCount, or less for a caller with a low rate limit.
func LimitPageSize(ctx context.Context, elementCount uint32) uint32 {
	if rate := getCall(ctx).token.RateLimit; rate > 0 && rate < uint64(elementCount) {
		return uint32(min(uint64(elementCount), rate*maxPageSeconds))
	}
	return elementCount
}
