# A cleaned animation kept what had been erased from it

    Findings: new
    Status: fixed
    Test: PicturesTest.anAnimationIsHeldBackIfItHidesColours, PicturesTest.soIsAnAnimatedWebp, PicturesTest.soIsAPngWhoseStillPictureIsNoFrame
    Found by: a model reviewing changes that it had not written, on the way to 3fd9f7bd

An eraser makes pixels transparent, and leaves their colours. A still picture loses them. The frames of an animated PNG or WebP were copied, colours and all, and called clean. So was a PNG's still picture that is no frame, which browsers never show.

**Fix.** Frames are decoded, and the file is held back if one has two colours under its transparent pixels, or if it has such a picture.

| what lost | why |
| --- | --- |
| Writing the frames anew | There is no writer of WebP in Java |
| Holding back all that can be transparent | Encoders use transparent pixels for "as before", so that is most recordings of a screen |

**What is left.** A WebP's frame that is laid over opaque ones is not looked at, since libwebp gives its transparent pixels any colour. For the same reason most WebPs with a transparent background should be held back.
Nothing finds a frame that is shown too briefly to see, or pixels that are only nearly transparent.
