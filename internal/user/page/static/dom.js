// @ts-check
// All markup is in index.html. A string only ever becomes an element's text.

import { Failure } from './client.js'
import { explain } from './words.js'

/** @param {string} selector @param {ParentNode} within */
export const find = (selector, within = document) => /** @type {HTMLElement} */ (within.querySelector(selector))

/** @param {string} selector of an input, a select or a textarea */
export const field = selector => /** @type {HTMLInputElement} */ (find(selector))

/**
 * Leaves the same text alone, so that a screen reader does not repeat it.
 * @param {string} selector @param {string} text @param {ParentNode} within
 */
export function say(selector, text, within = document) {
  const element = find(selector, within)
  if (element.textContent !== text) element.textContent = text
  return element
}

/** @param {'waiting' | 'sign-in' | 'home' | 'visit' | 'signed-out'} id */
export function showView(id, title = '') {
  if (!find('#signed-out').hidden) return // which only a new page ends
  document.querySelectorAll('main').forEach(view => { view.hidden = view.id !== id })
  document.querySelectorAll('dialog').forEach(dialog => dialog.close())
  document.title = title ? `${title} · Driftdesk` : 'Driftdesk'
}

/** @param {number} seconds @returns {Promise<undefined>} */
export const sleep = seconds => new Promise(resolve => setTimeout(resolve, 1000 * seconds))

/**
 * Shows a dialog until it is cancelled, or its action has succeeded.
 * @param {string} selector @param {() => Promise<unknown>} act
 * @returns {Promise<boolean>} whether it has
 */
export function confirmed(selector, act) {
  const dialog = /** @type {HTMLDialogElement} */ (find(selector)), form = find('form', dialog)
  say('.trouble', '', form)
  dialog.returnValue = ''
  form.onreset = event => {
    event.preventDefault()
    dialog.close()
  }
  form.onsubmit = async event => {
    event.preventDefault()
    if (form.ariaBusy) return
    form.ariaBusy = 'true'
    await act().then(() => dialog.close('done'), error => say('.trouble', explain(Failure.of(error)), form))
    form.ariaBusy = null
  }
  dialog.showModal()
  return new Promise(resolve => { dialog.onclose = () => resolve(dialog.returnValue === 'done') })
}
