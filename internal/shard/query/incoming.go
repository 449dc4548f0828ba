package query

import "github.com/pollard-pay/pollard/internal/ledger/block"

// typicalInboxLag is the number of blocks within which a shard usually consumes a segment.
const typicalInboxLag = 6

func (v *View) prefetchBlocks(first, last block.Number) {
	var numbers []block.Number
	for number := first; number <= min(last, v.Store.GetColdNumber()); number++ {
		numbers = append(numbers, number)
	}
	v.Store.PrefetchBlocks(numbers)
}

// visitIncoming calls visit, in inbox order, for each segment that is ordered at or below the
// reader's height and not yet consumed there. Those that later blocks have consumed are read from
// those blocks, so the cost depends on the inbox's lag at that height and not on the height's age.
func (r *reader) visitIncoming(visit func(segment block.InboxSegment)) error {
	return r.visitIncomingFrom(func(number block.Number) ([]block.ConsumedSegment, error) {
		_, body, err := r.view.decodeBlock(number)
		if err != nil {
			return nil, err
		}
		return body.Segments, nil
	}, visit)
}

// visitIncomingFrom is visitIncoming with the segments that readSegments returns for a block, which may lack credits.
func (r *reader) visitIncomingFrom(readSegments func(block.Number) ([]block.ConsumedSegment, error), visit func(segment block.InboxSegment)) error {
	r.view.prefetchBlocks(r.number+1, min(r.number+typicalInboxLag, r.view.Number))
	for number := r.number; number < r.view.Number; {
		segments, err := readSegments(number + 1)
		if err != nil {
			return err
		}
		for _, segment := range segments {
			if segment.Height > r.height {
				return nil
			}
			visit(segment.InboxSegment)
		}
		number++
		if len(segments) == 0 {
			if number, err = r.view.findLastBlockWithCursor(number); err != nil {
				return err
			}
		}
	}
	for _, segment := range r.view.Inbox {
		if segment.Height > r.height {
			break
		}
		visit(segment)
	}
	return nil
}

// findLastBlockWithCursor skips the blocks after number that consume nothing, by exponential search.
func (v *View) findLastBlockWithCursor(number block.Number) (block.Number, error) {
	first, err := v.Store.ReadEntry(number)
	if err != nil {
		return 0, err
	}
	cursor := first.Header.InboxCursor
	if v.Store.Tip().Header.InboxCursor == cursor {
		return v.Number, nil
	}
	for last, step := v.Number, block.Number(1); number < last; {
		probe := number + min(step, (last-number+1)/2)
		entry, err := v.Store.ReadEntry(probe)
		switch {
		case err != nil:
			return 0, err
		case entry.Header.InboxCursor == cursor:
			number, step = probe, 2*(probe-number)
		default:
			last = probe - 1
		}
	}
	return number, nil
}
