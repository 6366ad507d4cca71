# A deleted row's name stayed in a filter, a rule, a pivot table or a chart

    Findings: new
    Status: fixed
    Test: UnseenWordsTest
    Found by: a model testing cleaned files, at ca6302b1

**Cause.** Nothing looked at the words that these cite, and a chart was taken to show all its data.

**Fix.** `UnshownWords` asks about words in a filter, a rule, a pivot table, a named formula or a link to a heading that the text nowhere has. In a cell's formula only two capitalised words count.
`ChartData` asks about a pie's further series, columns that are not plotted, filtered series, and names with no legend to show them.

**Cost.** A rule for a word that no cell has just now, such as "Overdue", gets a question.
