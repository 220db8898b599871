// The URL's fragment holds the whole view, so that it can be shared and the browser's buttons work. It never holds the token.
import { createElement } from "./dom.js";

export const getView = () => Object.fromEntries(new URLSearchParams(location.hash.slice(1)));

const formatView = (changes) => `#${new URLSearchParams(Object.entries({ ...getView(), ...changes }).filter(([, value]) => value))}`;

export const createViewLink = (text, changes) => createElement("a", { className: "accent", href: formatView(changes) }, text);

export function updateView(changes) {
  history.pushState(null, "", formatView(changes));
  dispatchEvent(new Event("hashchange"));
}
