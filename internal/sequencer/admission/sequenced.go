package admission

// Archive returns the book's recent promises.
func (b *Book) Archive() *Archive { return b.archive }

// Statements returns all promises of the batch, each in the form of wire.AppendStatement.
func (b *Batch) Statements() []byte { return b.statements }
