package csvinput

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

// readRows returns each row as "reference=balance", with "!" appended for a treasury account.
func readRows(text string) ([]string, error) {
	reader, err := NewReader(strings.NewReader(text), Column{Name: "reference"},
		Column{Name: "balance", Aliases: []string{"opening_balance"}}, Column{Name: "treasury", Optional: true})
	if err != nil {
		return nil, err
	}
	var rows []string
	for reader.Next() {
		reference, err := reader.ParseText(0)
		if err != nil {
			return nil, err
		}
		balance, err := reader.ParseUint(1)
		if err != nil {
			return nil, err
		}
		treasury, err := reader.ParseBool(2)
		if err != nil {
			return nil, err
		}
		rows = append(rows, fmt.Sprintf("%s=%d%s", reference, balance, map[bool]string{true: "!"}[treasury]))
	}
	return rows, reader.Err()
}

func TestSavedFormsReadLikeCleanFile(t *testing.T) {
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().
		String("reference\tbalance\ttreasury\r\né\t1234000\tTRUE\r\nb\t5\t\r\n")
	if err != nil {
		t.Fatal(err)
	}
	for name, text := range map[string]string{
		"clean":           "reference,balance,treasury\né,1234000,true\nb,5,false\n",
		"byte order mark": "\ufeffreference,balance,treasury\r\né,1234000,1\r\nb,5,0",
		"Macintosh":       "reference,balance,treasury\ré,1234000,1\rb,5,0\r",
		"UTF-16":          utf16,
		"semicolons":      "sep=;\nReference;Opening Balance;TREASURY\né;1.234.000,00;yes\nb;5,0;no\n",
		"title rows":      "Balances, \"final\nbalance,,\n,,\nreference,balance,treasury\n\né,1234000,y\n,,\nb,5\n ,,\n",
		"column order":    ",note,treasury,balance,reference,,\n0,\"x\ny\",Y,\"1,234,000\",é,,\n1,,,5.00,b,,\n",
		"typed spaces":    "reference, balance, treasury\n\"é\", \"1\u202f234\u202f000\", true \nb , +5 ,\n",
		"Indian grouping": "reference|balance|treasury\né|12,34,000|t\nb|005|f\n",
	} {
		rows, err := readRows(text)
		if expected := []string{"é=1234000!", "b=5"}; err != nil || !slices.Equal(rows, expected) {
			t.Errorf("%s: got %q, %v, expected %q", name, rows, err, expected)
		}
	}
}

func TestErrorsNameLineAndValue(t *testing.T) {
	const commas, semicolons = "title\nreference,balance\n\n", "reference;balance\n"
	for text, expected := range map[string]string{
		"":                                        "no header row with the columns reference, balance",
		"x\nreference,amount\n":                   "line 2: the header lacks the required columns: balance",
		"reference,balance,Balance\n":             "more than one column for balance",
		"reference,balance,\na,1,000\n":           "line 2 has 3 fields",
		"reference,balance,note\na,1,230,\n":      "line 2 has 4 fields and the header has 3",
		"reference,balance,note,,\na,1,230,,,\n":  "line 2 has 6 fields",
		"reference;balance;note\na;1;230; \n":     "line 2 has 4 fields",
		"reference,balance,treasury\na,1,perhaps": `line 2: treasury "perhaps"`,
		commas + "a,1.000":                        `line 4: balance "1.000" is ambiguous`,
		semicolons + "a;1,000":                    `line 2: balance "1,000" is ambiguous`,
		commas + "a,12.50":                        `"12.50" is not an integer`,
		commas + `a,"12,50"`:                      `"12,50" is not an integer`,
		commas + "a,-3":                           `"-3" is negative`,
		commas + "a,1.23457E+11":                  "scientific notation",
		commas + "a,18446744073709551616":         "is above",
		commas + "a,$5":                           `"$5" is not a number`,
		commas + "a":                              `line 4: balance "" is empty`,
		commas + "\xe9,1":                         "is not UTF-8",
		commas + "\"a,1\n":                        "line 4: extraneous or missing",
		commas + strings.Repeat("a", 2<<20):       "a row exceeds",
	} {
		if _, err := readRows(text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%.60q: got %v, expected %q", text, err, expected)
		}
	}
}

func TestParseFloat(t *testing.T) {
	for text, expected := range map[string]float64{
		"a,b\n1.125,": 1.125, "a,b\n\"1,125\",": 1125, "a;b\n0,125;": 0.125, "a;b\n1.125,5;": 1125.5, "a;b\n7;": 7,
		"a,b\n5e-01,": 0.5,
	} {
		reader, err := NewReader(strings.NewReader(text), Column{Name: "a"}, Column{Name: "b"})
		if err != nil || !reader.Next() {
			t.Fatalf("%q: no row: %v", text, err)
		}
		if value, err := reader.ParseFloat(0); err != nil || value != expected {
			t.Errorf("%q: got %v, %v, expected %v", text, value, err, expected)
		}
	}
}

func FuzzReader(f *testing.F) {
	f.Add("title\nreference;balance\n\"a\";1.000,0\n")
	f.Fuzz(func(t *testing.T, text string) {
		if rows, err := readRows(text); err == nil && len(rows) > strings.Count(text, "\n") {
			t.Errorf("got %d rows, more than the input has lines", len(rows))
		}
	})
}

func BenchmarkReadRow(b *testing.B) {
	text := "reference,shard,balance\n" + strings.Repeat("customer-00012345,17,1234567\n", b.N)
	b.ResetTimer()
	reader, err := NewReader(strings.NewReader(text), Column{Name: "shard"}, Column{Name: "balance"})
	if err != nil {
		b.Fatal(err)
	}
	for reader.Next() {
		for column := range 2 {
			if _, err := reader.ParseUint(column); err != nil {
				b.Fatal(err)
			}
		}
	}
}

func TestScientificNotationIsReadOnlyWithEveryDigit(t *testing.T) {
	for text, expected := range map[string]uint64{"1.234E+03": 1234, "2.500000e3": 2500, "1.23E+03": 0, "1.2345E+03": 0} {
		reader, err := NewReader(strings.NewReader("balance\n"+text), Column{Name: "balance"})
		if err != nil || !reader.Next() {
			t.Fatalf("%s gives no row, with error %v", text, err)
		}
		if actual, err := reader.ParseUint(0); actual != expected || (err == nil) != (expected != 0) {
			t.Errorf("%s is %d with error %v, expected %d", text, actual, err, expected)
		}
	}
}
