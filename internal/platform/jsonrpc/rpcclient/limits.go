package rpcclient

import "bytes"

const (
	// MaxBatch is the most calls that a server accepts in one message.
	MaxBatch = 1000
	// MaxAnswerBytes is the most that a client reads of one answer. It holds a full block of the default size, with
	// its transactions.
	MaxAnswerBytes = 128 << 20

	// maxDepth is the deepest nesting of JSON that may be parsed. A batch of receipts is 7 levels deep.
	maxDepth = 16
	// maxValues is the most JSON values that may be parsed at once. It is enough for two receipts in every call.
	maxValues = 256 * MaxBatch
)

// CountValues counts the JSON values in text, and reports whether text is shallow and small enough to be given to
// fastjson. That parser allocates 80 bytes for a value of two bytes, and copies the text into its error at every
// level of nesting, so untrusted text must pass this check first.
func CountValues(text []byte) (values int, withinLimits bool) {
	depth := 0
	for i := 0; i < len(text) && depth <= maxDepth && values <= maxValues; i++ {
		switch text[i] {
		case '[', '{':
			depth++
			values++
		case ']', '}':
			depth--
		case ',':
			values++
		case '"':
			i += 1 + stringLength(text[i+1:])
		}
	}
	return values, depth <= maxDepth && values <= maxValues
}

// stringLength returns how many bytes come before the first quote that is not escaped.
func stringLength(text []byte) int {
	for from := 0; ; {
		i := bytes.IndexByte(text[from:], '"')
		if i < 0 {
			return len(text)
		}
		end := from + i
		backslashes := end - len(bytes.TrimRight(text[:end], `\`))
		if backslashes%2 == 0 {
			return end
		}
		from = end + 1
	}
}
