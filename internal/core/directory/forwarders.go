package directory

// GetSettings calls Orders.GetSettings.
func (t *Table) GetSettings() Settings { return t.Orders.GetSettings() }
