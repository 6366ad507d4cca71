// The browser's decoders and encoders. See TabScreener.java.

const JPEG_QUALITY = 0.92;
const THUMBNAIL = 64;

// Of 255. It allows for JPEG's loss, and for the slight noise that some browsers add to a canvas against fingerprinting.
const MAX_DIFFERENCE = 24;

// It turns the picture as its EXIF says, and converts its colours to sRGB.
const decode = (bytes) => createImageBitmap(new Blob([bytes]));

function draw(picture, width, height) {
  const context = new OffscreenCanvas(width, height).getContext("2d", { willReadFrequently: true });
  context.imageSmoothingQuality = "high";
  context.drawImage(picture, 0, 0, width, height);
  return context;
}

const isNear = (one, other) => one.every((value, index) => Math.abs(value - other[index]) <= MAX_DIFFERENCE);

// Against fingerprinting, some browsers give a blank or random picture for any canvas. Two such would look alike.
function canvasIsHonest() {
  const ramp = new ImageData(THUMBNAIL, THUMBNAIL);
  ramp.data.forEach((_, index) => { ramp.data[index] = index % 4 === 3 ? 255 : index % 251; });
  const context = new OffscreenCanvas(THUMBNAIL, THUMBNAIL).getContext("2d");
  context.putImageData(ramp, 0, 0);
  return isNear(ramp.data, context.getImageData(0, 0, THUMBNAIL, THUMBNAIL).data);
}

async function describe(bytes) {
  const picture = await decode(bytes);
  const { width, height } = picture;
  const context = draw(picture, THUMBNAIL, THUMBNAIL);
  picture.close();
  // The colour of a pixel that is all but transparent is not exact.
  context.globalCompositeOperation = "destination-over";
  context.fillStyle = "gray";
  context.fillRect(0, 0, THUMBNAIL, THUMBNAIL);
  return { size: [width, height].join(), pixels: context.getImageData(0, 0, THUMBNAIL, THUMBNAIL).data };
}

export async function redraw(bytes, type) {
  const picture = await decode(bytes);
  const { canvas } = draw(picture, picture.width, picture.height);
  picture.close();
  const copy = await canvas.convertToBlob({ type, quality: JPEG_QUALITY });
  return { bytes: await copy.arrayBuffer() };
}

// A phone that is short of memory draws a large picture blank, and says nothing.
export async function compare(oneFile, otherFile) {
  const one = await describe(oneFile);
  const other = await describe(otherFile);
  return { alike: canvasIsHonest() && one.size === other.size && isNear(one.pixels, other.pixels) };
}
