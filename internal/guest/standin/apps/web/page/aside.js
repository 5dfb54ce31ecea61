// @ts-check

/** @typedef {import('./protocol').Aside} Aside */

const template = /** @type {HTMLTemplateElement} */ (document.getElementById('aside-template'))

/**
 * Returns what shows a text of which the tab may have the last copy.
 * @param {Aside} aside
 * @param {() => void} use
 * @param {() => void} forget
 */
export function showAside({ text, desktop }, use, forget) {
  const view = /** @type {HTMLDetailsElement} */ (template.content.children[0].cloneNode(true))
  const [summary, area, swap, drop] = /** @type {NodeListOf<HTMLElement>} */ (view.querySelectorAll('summary, textarea, button'))
  summary.textContent = area.ariaLabel = desktop ? `Notes of ${desktop.name ?? 'a desktop'}, to which this address led before` : 'A text that you did not choose'
  area.textContent = text
  view.open = swap.hidden = desktop !== undefined
  swap.onclick = use
  drop.onclick = () => { if (confirm('This tab may have the last copy of that text. Delete it?')) forget() }
  return view
}
