package org.hollowmere.cleaner.formats;

import java.util.Map;
import javax.xml.stream.XMLStreamException;

/** Finds a chart whose own copy of its data has columns or names that it does not draw, in either family of formats. */
final class ChartData implements XmlWalk {
    private int series;
    private int rows;
    private int columns;
    private boolean isPie;
    private boolean isByRows;
    private boolean isFiltered;
    private boolean hasNames;
    private boolean hasLegend;

    private ChartData() {}

    /** In a workbook the names of series are on a sheet too. */
    static void find(Map<String, byte[]> copy, boolean isWorkbook, Cleaning cleaning) throws XMLStreamException {
        for (var part : copy.entrySet()) {
            if (!part.getKey().matches(".*/(content|charts/chart\\d*)\\.xml")) continue;
            var chart = new ChartData();
            chart.walk(part.getValue());
            if (chart.isFiltered || (!isWorkbook && chart.series > 0 && chart.hasUndrawnData()))
                cleaning.ask(Hidden.DATA, "");
        }
    }

    @Override
    public void start(Tag tag) {
        switch (tag.name()) {
            case "chart" -> isPie |= tag.get("class").endsWith(":circle");
            case "pieChart", "pie3DChart", "ofPieChart" -> isPie = true;
            case "ser", "series", "domain" -> series++;
            case "legend", "dTable", "data-table" -> hasLegend = true;
            case "table-row" -> rows++;
            case "table-column" -> columns += tag.number("number-columns-repeated", 1);
            default -> isFiltered |= tag.name().startsWith("filtered");
        }
        isByRows |= tag.get("series-source").equals("rows");
        hasNames |= (tag.name().equals("tx") && tag.isBelow("ser"))
                || !tag.get("label-cell-address").isEmpty();
    }

    /** A pie draws only its first series. The table's first row and column have the names. */
    private boolean hasUndrawnData() {
        return (isPie && series > 1) || (isByRows ? rows : columns) - 1 > series || (hasNames && !hasLegend);
    }
}
