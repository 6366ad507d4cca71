// Reads the invitation from a photograph of its QR code. A file picker needs no permission, which a browser would remember.

import decodeQR from "qr/decode.js";
import { byId, showProblem } from "pages/page.js";

const LONGEST_SIDE = 2000;

async function read(file) {
  const picture = await createImageBitmap(file);
  const scale = Math.min(1, LONGEST_SIDE / Math.max(picture.width, picture.height));
  const [width, height] = [picture.width, picture.height].map((side) => Math.ceil(side * scale));
  const context = new OffscreenCanvas(width, height).getContext("2d");
  context.fillStyle = "white";
  context.fillRect(0, 0, width, height);
  context.drawImage(picture, 0, 0, width, height);
  return decodeQR(context.getImageData(0, 0, width, height), { effort: Infinity, timeLimit: Infinity });
}

byId("scan").addEventListener("change", async ({ target }) => {
  try {
    // The code may be a link to a copy of this page, with the invitation in its fragment.
    byId("invitation").value = (await read(target.files[0])).split("#").at(-1);
    byId("problem").hidden = true;
    byId("invitation").focus();
  } catch {
    showProblem({ what: target.dataset.failed, hint: "" });
  }
  target.value = "";
});
