package wire

import (
	"fmt"
	"slices"
)

// The number of values that each later forward has in a ForwardRequest, and in a ForwardReply.
const (
	forwardValueCount = 3
	replyValueCount   = 2
)

// typicalLaterCount is the initial capacity, in forwards, of later_forwards and later_replies.
const typicalLaterCount = 8

// ForwardPart is one forward of a ForwardRequest. Its operations are those from Start to before End.
type ForwardPart struct {
	ID                       uint64
	Start, End               int
	AgeMicros, TimeoutMicros int64
}

// CountForwards returns the number of forwards in the request.
func (r *ForwardRequest) CountForwards() int { return 1 + len(r.GetLaterForwards())/forwardValueCount }

// AppendForward adds a forward with the next ID. The caller appends its operations.
func (r *ForwardRequest) AppendForward(operationCount int, ageMicros, timeoutMicros int64) {
	if r.LaterForwards == nil {
		r.LaterForwards = make([]int64, 0, typicalLaterCount*forwardValueCount)
	}
	r.LaterForwards = append(r.LaterForwards, int64(operationCount), ageMicros, timeoutMicros)
}

// VisitForwards calls visit with each forward of a request with operationCount operations, unless the request is malformed.
func (r *ForwardRequest) VisitForwards(operationCount int, visit func(ForwardPart)) error {
	end, err := countFirstPart(r.GetLaterForwards(), forwardValueCount, operationCount)
	if err != nil {
		return fmt.Errorf("later_forwards: %w", err)
	}
	part := ForwardPart{r.GetId(), 0, end, r.GetAgeMicros(), r.GetTimeoutMicros()}
	visit(part)
	for values := range slices.Chunk(r.GetLaterForwards(), forwardValueCount) {
		part = ForwardPart{part.ID + 1, part.End, part.End + int(values[0]), values[1], values[2]}
		visit(part)
	}
	return nil
}

// AppendReply adds a reply to the forward with id. The caller appends its updates.
func (r *ForwardReply) AppendReply(id uint64, updateCount int) {
	if r.LaterReplies == nil {
		r.LaterReplies = make([]int64, 0, typicalLaterCount*replyValueCount)
	}
	r.LaterReplies = append(r.LaterReplies, int64(updateCount), int64(id-r.GetId()))
}

// VisitReplies calls visit with the forward's ID and the range of updates of each reply, unless the message is malformed.
func (r *ForwardReply) VisitReplies(updateCount int, visit func(id uint64, start, end int)) error {
	end, err := countFirstPart(r.GetLaterReplies(), replyValueCount, updateCount)
	if err != nil {
		return fmt.Errorf("later_replies: %w", err)
	}
	visit(r.GetId(), 0, end)
	for values := range slices.Chunk(r.GetLaterReplies(), replyValueCount) {
		visit(r.GetId()+uint64(values[1]), end, end+int(values[0]))
		end += int(values[0])
	}
	return nil
}

// countFirstPart returns how many of totalCount elements the later parts leave to the first. Each later part has valueCount
// values, starting with its number of elements.
func countFirstPart(laterParts []int64, valueCount, totalCount int) (int, error) {
	if len(laterParts)%valueCount != 0 {
		return 0, fmt.Errorf("length is %d, expected a multiple of %d", len(laterParts), valueCount)
	}
	for values := range slices.Chunk(laterParts, valueCount) {
		if values[0] < 1 || values[0] >= int64(totalCount) {
			return 0, fmt.Errorf("a part has %d elements, expected 1 to %d", values[0], totalCount-1)
		}
		totalCount -= int(values[0])
	}
	return totalCount, nil
}
