package callserver

// maxShedPatterns and maxShedBlocks limit a shedCache.
const maxShedPatterns, maxShedBlocks = 8, 32

// shedCache has the refusals that the handler has given during one read of one connection.
type shedCache struct {
	patterns []shedPattern
	// blocks has the encoded headers of shed calls since the last change of the HPACK table. The same bytes so have the same fields.
	blocks map[string]*Refusal
	// block is the one that is being decoded, or nil if that may change the table.
	block []byte
}

// shedPattern matches the calls that get refusal without the handler.
type shedPattern struct {
	refusal      *Refusal
	method, path string
	keyValues    [3]string
}

func (s *shedPattern) matchesCall(call *Call) bool {
	if call.Path != s.path || call.Method != s.method {
		return false
	}
	for index, name := range &s.refusal.KeyHeaders {
		if call.GetHeader(name) != s.keyValues[index] {
			return false
		}
	}
	return true
}

func (c *shedCache) reset() {
	c.patterns, c.block = emptyList(c.patterns), nil
	clear(c.blocks)
}

// addCall follows the handler's decision to shed call.
func (c *shedCache) addCall(call *Call) {
	if len(c.patterns) < maxShedPatterns {
		pattern := shedPattern{refusal: call.refusal, method: call.Method, path: call.Path}
		for index, name := range call.refusal.KeyHeaders {
			pattern.keyValues[index] = call.GetHeader(name)
		}
		c.patterns = append(c.patterns, pattern)
	}
}

// findRefusal returns that of an earlier call like call, or nil.
func (c *shedCache) findRefusal(call *Call) *Refusal {
	for index := range c.patterns {
		if c.patterns[index].matchesCall(call) {
			return c.patterns[index].refusal
		}
	}
	return nil
}

// startBlock precedes the decoding of every header block, with its first fragment.
func (c *shedCache) startBlock(fragment []byte, isComplete bool) {
	c.block = nil
	if len(c.patterns) > 0 && isComplete && keepsHeaderTable(fragment) {
		c.block = fragment
	} else {
		clear(c.blocks)
	}
}

// addBlock follows the shedding of the call of the newest block.
func (c *shedCache) addBlock(refusal *Refusal) {
	if c.blocks == nil {
		c.blocks = map[string]*Refusal{}
	}
	if c.block != nil && len(c.blocks) < maxShedBlocks {
		c.blocks[string(c.block)] = refusal
	}
}

// keepsHeaderTable reports whether block has only indexed fields and literals without indexing (RFC 7541, section 6). It is
// also false for an index or a length of several bytes, except the index of a name in two.
func keepsHeaderTable(block []byte) bool {
	const indexedBit, indexingBits, nameMask, lengthMask = 0x80, 0x60, 0x0f, 0x7f
	position := 0
	for position < len(block) {
		first, stringCount := block[position], 1
		position++
		switch {
		case first&indexedBit != 0 && first&lengthMask != lengthMask:
			stringCount = 0
		case first&(indexedBit|indexingBits) != 0:
			return false
		case first&nameMask == 0:
			stringCount = 2
		case first&nameMask == nameMask:
			if position == len(block) || block[position] > lengthMask {
				return false
			}
			position++
		}
		for range stringCount {
			if position >= len(block) || block[position]&lengthMask == lengthMask {
				return false
			}
			position += 1 + int(block[position]&lengthMask)
		}
	}
	return position == len(block)
}
