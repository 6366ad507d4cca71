"""Python loads this before mat2, which draws a PDF's pages on nothing: letters in white would show against that."""
import cairo
import gi

gi.require_version("Poppler", "0.18")
from gi.repository import Poppler

draw = Poppler.Page.render_for_printing


def draw_on_white_paper(page, context):
    draw(page, context)
    context.save()
    context.set_operator(cairo.OPERATOR_DEST_OVER)
    context.set_source_rgb(1, 1, 1)
    context.paint()
    context.restore()


Poppler.Page.render_for_printing = draw_on_white_paper
