package query

// maxPageTextBytes keeps a page of 8,192 entries or holds within gRPC's default limit of 4 MiB.
const maxPageTextBytes = 5 << 19

// labeled is an element of a page.
type labeled interface {
	GetReference() string
	GetExternalId() string
}

// countFitting returns how many of the first elements have at most maxPageTextBytes of text.
func countFitting[T labeled](elements []T) int {
	textBytes := 0
	for count, element := range elements {
		textBytes += len(element.GetReference()) + len(element.GetExternalId())
		if textBytes > maxPageTextBytes {
			return count
		}
	}
	return len(elements)
}
