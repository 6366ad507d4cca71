package org.hollowmere.cleaner.formats;

import java.awt.geom.Rectangle2D;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds what the shapes of a slide hide, from their rectangles alone. Words may be anywhere in their shape, so whatever
 * overlaps that counts as covering them.
 */
final class Slide {
    /** In millimetres. Neighbours often overlap by as much, and words keep about as far from their shape's edge. */
    private static final double EDGE = 2;

    /** Each is compared with all behind it. Past this many, the owner is asked instead. */
    private static final int MAX_SHAPES = 5_000;

    record Words(String text, String colour) {}

    /**
     * @param place in millimetres
     * @param fill one of {@link Colours}, or empty if what is behind shows through
     */
    record Shape(Rectangle2D place, String fill, boolean isPicture, List<Words> words) {
        /** Unless it is a mere ornament. */
        void askAbout(Hidden why, Cleaning cleaning) {
            if (isPicture || !words.isEmpty()) cleaning.ask(why, words.isEmpty() ? "" : words.getFirst().text);
        }
    }

    private final List<Shape> shapes = new ArrayList<>();
    private final Rectangle2D page;
    private final String background;
    private final Cleaning cleaning;
    private final int inherited;

    /**
     * @param page empty if its size is not known
     * @param ofMaster they lend their colours, but it is usual to cover them
     */
    Slide(Rectangle2D page, String background, List<Shape> ofMaster, Cleaning cleaning) {
        this.page = page;
        this.background = background;
        this.cleaning = cleaning;
        ofMaster.stream().limit(MAX_SHAPES).forEach(shapes::add);
        inherited = shapes.size();
    }

    void addInFront(Shape shape) {
        if (shapes.size() >= MAX_SHAPES) {
            cleaning.ask(Hidden.OVERLAID, "");
            return;
        }
        Rectangle2D place = shape.place;
        if (!page.isEmpty()
                && !page.intersects(place.getX(), place.getY(), place.getWidth() + 1, place.getHeight() + 1))
            cleaning.ask(Hidden.SHAPES, "");
        var grounds = new ArrayList<>(List.of(background));
        for (int i = 0; i < shapes.size(); i++) {
            Shape behind = shapes.get(i);
            Rectangle2D common = behind.place.createIntersection(shape.place);
            if (Math.min(common.getWidth(), common.getHeight()) <= EDGE) continue;
            if (!behind.fill.isEmpty()) {
                if (behind.place.contains(shape.place.getCenterX(), shape.place.getCenterY())) grounds.clear();
                grounds.add(behind.fill);
            }
            if (!shape.fill.isEmpty() && i >= inherited) behind.askAbout(Hidden.OVERLAID, cleaning);
        }
        for (Words words : shape.words) {
            if ((shape.fill.isEmpty() ? grounds : List.of(shape.fill))
                    .stream().anyMatch(ground -> Colours.blend(words.colour, ground)))
                cleaning.ask(Hidden.TEXT, words.text);
        }
        shapes.add(shape);
    }
}
