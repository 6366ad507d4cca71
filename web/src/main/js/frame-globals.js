// In the pages' own scripts, these take the place of the browser's globals of the same names.

const { request, navigate } = frameElement.browser;

export const fetch = request;
export const location = { pathname: "/", assign: navigate, replace: navigate, reload: () => navigate("./") };
export const history = { replaceState() {} };

// Each tab is a program of its own, so Quit in one must not end another.
export class BroadcastChannel {
  postMessage() {}
}
