package block

import "strconv"

// OptionalHeight is a Height plus 1, or 0 if there is none. Height 0 is a valid value.
type OptionalHeight uint64

// NewOptionalHeight returns the value that has height.
func NewOptionalHeight(height Height) OptionalHeight { return OptionalHeight(height + 1) }

// Get returns the height, or 0 and false if there is none.
func (h OptionalHeight) Get() (Height, bool) { return Height(max(h, 1) - 1), h != 0 }

// String returns the height in decimal, or "null".
func (h OptionalHeight) String() string {
	if height, exists := h.Get(); exists {
		return strconv.FormatUint(uint64(height), 10)
	}
	return "null"
}

// MarshalJSON implements json.Marshaler.
func (h OptionalHeight) MarshalJSON() ([]byte, error) { return []byte(h.String()), nil }
