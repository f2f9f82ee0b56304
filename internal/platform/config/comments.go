package config

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/creachadair/tomledit"
	"github.com/creachadair/tomledit/parser"
	"github.com/creachadair/tomledit/scanner"
)

// A commentPlace is a table's heading or one of its keys, where comments can stand.
type commentPlace struct {
	// id is the same for the same setting in any layout of the file.
	id    string
	above *parser.Comments
	after *string
}

// keepComments returns the TOML text fresh with all the comments of old. A comment stays with its table or key. One whose
// setting is gone goes to the end.
func keepComments(old, fresh []byte) ([]byte, error) {
	if !bytes.ContainsRune(old, '#') {
		return fresh, nil
	}
	from, err := parseWithComments(bytes.ReplaceAll(old, []byte("\r\n"), []byte("\n")))
	if err != nil {
		return nil, fmt.Errorf("the comments of %s cannot be kept, so nothing was changed: %w", TopologyFile, err)
	}
	to, err := tomledit.Parse(bytes.NewReader(fresh))
	if err != nil {
		return nil, err
	}
	sources, last := commentPlaces(from)
	targets, _ := commentPlaces(to)
	var orphans parser.Comments
	for _, source := range sources {
		if i := slices.IndexFunc(targets, func(p commentPlace) bool { return p.id == source.id }); i >= 0 {
			*targets[i].above, *targets[i].after = *source.above, *source.after
			targets = slices.Delete(targets, i, i+1)
		} else {
			orphans = appendComment(append(orphans, *source.above...), *source.after)
		}
	}
	var out bytes.Buffer
	err = tomledit.Format(&out, to)
	if rest := append(orphans, last...); len(rest) > 0 {
		fmt.Fprintf(&out, "\n%s\n", rest)
	}
	return out.Bytes(), err
}

// parseWithComments is tomledit.Parse, but also keeps a comment that follows a heading such as [[node]].
func parseWithComments(text []byte) (*tomledit.Document, error) {
	doc, err := tomledit.Parse(bytes.NewReader(text))
	if err != nil {
		return nil, err
	}
	for tokens := scanner.New(bytes.NewReader(text)); tokens.Next() == nil; {
		for _, section := range doc.Sections {
			if tokens.Token() == scanner.Comment && tokens.Location().First.Line == section.Line {
				section.Trailer = string(tokens.Text())
			}
		}
	}
	return doc, nil
}

// commentPlaces lists the headings and keys of a document. It attaches each comment that stands alone to the next place,
// and each one inside a value to that value's key. last holds the comments after the last place.
func commentPlaces(doc *tomledit.Document) (places []commentPlace, last parser.Comments) {
	add := func(id string, above *parser.Comments, after *string) {
		*above = append(last, *above...)
		last = nil
		places = append(places, commentPlace{id, above, after})
	}
	for _, section := range append([]*tomledit.Section{doc.Global}, doc.Sections...) {
		if section == nil {
			continue
		}
		table := tableID(section)
		if !section.IsGlobal() {
			add(table, &section.Block, &section.Trailer)
		}
		for _, item := range section.Items {
			switch item := item.(type) {
			case parser.Comments:
				last = append(last, item...)
			case *parser.KeyValue:
				item.Block = append(item.Block, commentsInside(item.Value)...)
				add(table+" "+item.Name.String(), &item.Block, &item.Value.Trailer)
			}
		}
	}
	return places, last
}

// tableID names a table. The tables of an array, such as the nodes, differ by their key "name".
func tableID(section *tomledit.Section) string {
	id := section.TableName().String()
	for _, item := range section.Items {
		if key, ok := item.(*parser.KeyValue); ok && key.Name.String() == "name" {
			id += "/" + strings.Trim(key.Value.X.String(), `"'`)
		}
	}
	return id
}

func commentsInside(value parser.Value) (comments parser.Comments) {
	switch parts := value.X.(type) {
	case parser.Array:
		for _, item := range parts {
			switch item := item.(type) {
			case parser.Comments:
				comments = append(comments, item...)
			case parser.Value:
				comments = appendComment(append(comments, commentsInside(item)...), item.Trailer)
			}
		}
	case parser.Inline:
		for _, key := range parts {
			comments = appendComment(slices.Concat(comments, key.Block, commentsInside(key.Value)), key.Value.Trailer)
		}
	}
	return comments
}

func appendComment(comments parser.Comments, comment string) parser.Comments {
	if comment == "" {
		return comments
	}
	return append(comments, comment)
}
