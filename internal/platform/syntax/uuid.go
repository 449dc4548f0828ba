package syntax

import "github.com/google/uuid"

const canonicalUUIDBytes = 36

// ParseUUID reads a UUID in either letter case: with all its hyphens or none, in braces, or after urn:uuid:.
func ParseUUID(text string) (id uuid.UUID, ok bool) {
	id, err := uuid.Parse(text)
	// Parse takes any two characters for braces.
	if err != nil || len(text) != canonicalUUIDBytes && uuid.Validate(text) != nil {
		return uuid.Nil, false
	}
	return id, true
}
